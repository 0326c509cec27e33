# `withdraw` said "Withdrew 0", with success, although its money was paid out

State: fixed
Found by: a tester of the clients
Cost: A withdrawal makes two more lookups on the ledger.

Two withdrawals of 1,000 and 2,000 from one account ran together, and reported 0 and 3,000. A script that believed the 0 would have asked again.

Each reported what its own transaction had paid, but any key may send that payout. Each now reports [what the hub released for it](payment-between-withdrawals.md).

Test: `outcomes::withdrawals_that_share_a_payout_each_report_their_own_part` in `e2e`.
