# Two withdrawals reported 1,600,000 from an account that paid 1,000,000

State: fixed
Found by: a tester of the operator's procedures
Cost: `withdraw` with an amount fetches one more proof, and reads the hub's feed since its newest root and one block.

Two withdrawals of 800,000 overlapped. Each reported what the account had paid out meanwhile, up to its own amount.

A hub releases money in the order of the requests. So `withdraw` now leaves out what the last root had released and what the requests ahead of its own ask for. Without an amount it still reports all that the account paid out meanwhile, as does the library's `withdraw`.

Test: the scenario `test_two_withdrawals_do_not_report_more_than_was_paid`.
