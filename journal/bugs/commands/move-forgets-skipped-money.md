# A further `move` exited with 0 although an earlier one had left a move's money on the key

State: fixed
Found by: a tester of the commands
Cost: A move of an account that has been moved before exits with 3 if it had by then paid out for several moves, even if all of that was deposited. If the hub is frozen or does not answer, each earlier request and a refund count as such a payout. The move still deposits what it should.

A move was killed, and its 1,000,000 was paid to the key. After a top-up of 5,000, a second move deposited the 5,000, and was killed before it could say where the rest was. A third exited with 0 and `left: 0`. No money was lost.

The second move raised the ledger's mark, `moved`, [past the part that it left on the key](move-told-it-was-deposited.md). The third looked only above the mark.

A move raises the mark only if it deposits a part. So nothing was skipped if there is at most one move's part below the mark, which the hub's record or the ledger's count of requests can show.
In any other case the move now says that it cannot tell and how to find out, and exits with 3.

Comparing with the deposits at the new hub was considered, but [an unrelated deposit](cut-move-passes-for-finished.md) would pass for the move's. The ledger could keep the sum that was skipped, which would remove the needless doubts, but that changes a format.

Tests: `a_move_says_when_an_earlier_one_may_have_skipped_a_part`, and the scenario `test_a_move_does_not_forget_the_money_that_an_earlier_one_left_on_the_key`.
