# `exit` fails at a hub that has paid everything, and its leaves go three days early

State: open
Found by: the review of the ledger, settlement and validators

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_exit_succeeds_at_a_hub_that_has_paid_everything` in `tests/scenarios/test_provider_commands.py` shows it.
