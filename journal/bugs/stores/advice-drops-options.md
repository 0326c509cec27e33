# Two advised retries left out an option, and so exited with 0 after doing the wrong thing

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

`withdraw --collect` was advised without the account, and so collected nothing from the key's newest. The retry of `accept` was advised without `--cap` and `--receipts`, and so passed the cap.

Each advice now has those options.

Tests: the scenarios `test_the_advised_collect_finishes_the_withdrawal` and `test_the_retry_that_accept_suggests_keeps_the_cap`.
