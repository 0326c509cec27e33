# A transaction is reported as failed and then executed, so a retry pays twice

State: open
Found by: the review of the ledger, settlement and validators

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_a_transfer_that_outlasts_the_ledgers_pause_is_not_reported_as_failed` in `tests/scenarios/test_payer_commands.py` shows it.
