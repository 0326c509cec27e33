# Two withdrawals reported 1,600,000 from an account that paid 1,000,000

State: fixed
Found by: a tester of the operator's procedures
Cost: `withdraw` fetches two more proofs, and reads the hub's feed since its newest root and one block.

Two withdrawals of 800,000 overlapped. Each reported what the account had paid out meanwhile, up to its own amount.

The first fix subtracted what the earlier requests had asked for. A tester broke it with a request for more than there was, followed by a deposit: 1,300,000 and 0 were reported for 1,000,000 and 300,000. It also left out `withdraw` with no amount.

A hub releases money in the order of the requests. So `withdraw` now replays the account's deposits and requests from the feed, and finds the parts that add up to what the root released.
A payment between two overlapping requests is [an open bug](bug-new-payment-between-withdrawals.md). The library's plain `withdraw` still returns all that the account paid out meanwhile, as its documentation says.

Tests: `each_request_gets_what_was_available_to_it`, and the scenarios `test_two_withdrawals_do_not_report_more_than_was_paid` and `test_overlapping_withdrawals_report_what_they_paid`.
