# No SDK's budget could outlast a restart

State: fixed
Found by: a review of the documents' limits
Cost: With `budget_file`, a sync and about 45 bytes for each payment.

A program that crashed in a loop could spend its whole deposit. We had argued that this cannot be told from a program that is run twice on purpose, which is promised a budget for each run. A review pointed out that the owner can say which is meant.

`budget_file` does that. Node has no lock on files, so the file is only appended to, and is read again after each rise. That also lets processes share it. At first it held bare rises, and an independent test used a budget up with runs that were all refused. It now holds spans of totals, which count once. [With no file](budget-is-renewed-with-its-records.md) a budget is still one wallet's.

The tests are `test_a_budget_outlasts_a_restart_of_its_wallet` and `test_wallets_that_race_for_one_budget_file_do_not_pass_it`.
