# If the store fails after the hub's receipt, `accept` reports a failure, and the payer is charged

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_accept_does_not_report_a_failure_if_its_store_fails_after_the_receipt` in `tests/scenarios/test_provider_commands.py` shows it.
