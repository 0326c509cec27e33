# `deposit` fails after it has locked the money, so a retry locks twice as much

State: open
Found by: the review of the ledger, settlement and validators

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_a_deposit_at_a_hub_that_is_down_is_not_reported_as_failed` in `tests/scenarios/test_payer_commands.py` shows it.
`test_a_top_up_is_not_reported_as_failed_if_the_hub_dies_meanwhile` in `tests/scenarios/test_payer_commands.py` shows it.
