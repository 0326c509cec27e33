# Two withdrawals reported 1,600,000 from an account that paid 1,000,000

State: fixed
Found by: a tester of the operator's procedures
Cost: `withdraw` fetches one more proof, and reads the hub's feed since its newest root.

Two withdrawals of 800,000 overlapped. Each reported what the account had paid out meanwhile, up to its own amount.

The first fix subtracted what the earlier requests had asked for. A tester broke it with a request for more than there was, followed by a deposit: 1,300,000 and 0 were reported for 1,000,000 and 300,000. It also left out `withdraw` with no amount.

The second fix replayed the account's deposits and requests from the feed, and [a payment between two requests](payment-between-withdrawals.md) broke that. `withdraw` now takes its own part from the roots, or else from the hub's record of its releases.

Tests: `a_withdrawal_reports_only_a_part_that_is_certain`, and the scenarios `test_two_withdrawals_do_not_report_more_than_was_paid` and `test_overlapping_withdrawals_report_what_they_paid`.
