# A paused `move` is told that another move has deposited its money, which is still on the key

State: open
Found by: a tester of the fixes

A move was paused, its 1,000,000 was collected, and a second move deposited a top-up of 5,000. The second exited with 3 and advised `deposit`. The first then said that another move had deposited its payout, and exited with 1. No money is lost.

The ledger keeps one mark, `moved`. The second move raises it past a part that it did not deposit, and `ForMoves::divide` takes all below the mark for deposited.

No fix has been tried. The one left to try is for the ledger to keep the sum that moves have deposited beside the mark, so that a move can tell whether its part was skipped. That changes a format.

Test: the scenario `test_a_move_is_not_told_that_its_money_was_moved_when_it_was_not`.
