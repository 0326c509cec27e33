# A `move` that was run again after a top-up moved only the top-up, and reported success

State: fixed
Found by: a tester of the fixes
Cost: `Redeposit` has one more field, and the ledger's record of an account shows `moved` (protocol version 6, format 12). A move that overlaps a withdrawal, or follows an interrupted move, needs an answer from the hub. Without one it leaves the money on the key, and exits with 3.

A move was killed while it waited for a root, and the account was topped up with 5,000. The second move collected 1,005,000, deposited 5,000, and did not say that the rest was on the owner's key. No money was lost. A move also took the money of an overlapping withdrawal of everything.

To [leave a withdrawal's money](move-takes-a-withdrawal.md), a move guessed whose payout it was from the amounts asked for and from whether the account was empty.

A move now asks for an amount that only moves use, and the hub [records what it released for each request](../ledger/payment-between-withdrawals.md). A move deposits exactly what was released for moves and paid while it ran. It reports the rest as `left`, and exits with 3 if an earlier move's money may be among that. After a freeze it takes only the refund.

Tests: `a_move_leaves_a_withdrawals_money_and_takes_an_earlier_moves`, and the scenarios `test_a_move_that_is_run_again_after_a_top_up_moves_everything`, `test_a_move_leaves_the_money_of_a_withdrawal_of_everything` and `test_a_move_says_that_an_earlier_moves_money_is_on_the_key`.
