# `move`, run twice, deposited the money twice

State: fixed
Found by: a trial of the operator's procedures
Cost: The ledger has one more action, `Redeposit`, and keeps one more row for each account that is moved.

Two moves waited for one refund. Each counted all that the old account paid out meanwhile, since anyone may send a payout, and each deposited that much from the owner's key.

Only the ledger can decide between two processes. A move now deposits with `Redeposit`, which names the old account and what it had paid out when the move
began. The ledger notes how far the account's payouts have been moved, and the second move fails with `AlreadyMoved`. Deriving the deposit's id from the
payout was considered, but two processes agree neither on an expiry nor on whether the new account is open yet.

A tester also found that a move which was cut short after the payout, and run again, left the new account empty and exited with 0. It now says that the
money is on the owner's key, and [exits with 3](cut-move-passes-for-finished.md).

Tests: `one_payout_is_deposited_at_another_hub_once` in the ledger's rules, and the scenarios `test_two_moves_deposit_the_money_once` and
`test_a_move_that_finds_the_money_on_the_key_does_not_report_success`.
