# A watcher or a gateway that was started while the ledger was away for over 30 s exited, and did not wait for it

State: fixed
Found by: the check of the promises
Cost: With a wrong address for the ledger they warn for ever, and do not exit.

It exited with 1, and said that it could not reach the ledger. Unless a supervisor or an operator started it again, nobody claimed or presented that store's receipts.

`claim --watch`, a gateway and a facilitator passed on the timeout of their first lookups. They now repeat each of those steps until the ledger answers. A first fix only waited for the ledger before them, so an outage that began between two steps still ended the process.

Tests: the scenarios `test_a_service_whose_ledger_goes_away_in_the_middle_of_its_start_waits_for_it`, `test_a_watcher_that_starts_while_the_ledger_is_away_waits_for_it` and `test_a_gateway_that_starts_while_the_ledger_is_away_sells_once_it_is_back`.
