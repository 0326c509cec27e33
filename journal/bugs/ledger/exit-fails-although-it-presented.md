# A provider's `exit` exited with 1, and its receipts were then presented and paid

State: fixed
Found by: a tester of the fixes
Cost: None.

The ledger was paused just after it had queued the receipts. The lookup that followed failed, and its error hid the unknown outcome of presenting.

An unknown outcome now goes before any other error of an exit. An `exit` that loses the ledger once it has begun, and a `claim` that cannot look at the
frozen hubs after its payout, exit with 3.

Test: the scenario `test_an_exit_that_has_presented_is_not_reported_as_failed`.
