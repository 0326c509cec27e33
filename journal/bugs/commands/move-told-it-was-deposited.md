# A paused `move` was told that another move had deposited its money, which was still on the key

State: fixed
Found by: a tester of the fixes
Cost: Of two moves that wait for one payout, the later exits with 3 and no longer with 1, even if the other has deposited everything.

A move was paused, its 1,000,000 was collected, and a second move deposited a top-up of 5,000. The second exited with 3 and advised `deposit`. The first then said that another move had deposited its payout, and exited with 1. No money was lost.

The ledger keeps one mark, `moved`. The second move raises it past a part that it did not deposit, and the first took all below the mark for deposited.

The mark shows only that no move may deposit that money any more. A move whose money is below it, wholly or in part, now says that the money may be deposited or on the key, and how to find out, and exits with 3.

Two other designs were considered. A move cannot leave the mark below a part that it skips, because the mark is also what keeps its own part from being deposited twice.
The ledger could keep the sum that moves have deposited, but the owner may have put the skipped part in with a plain `deposit`, which names no old account. So the answer would still be unknown in the case that showed the bug.

Tests: `a_move_says_when_another_has_passed_a_part_of_its_money`, and the scenario `test_a_move_is_not_told_that_its_money_was_moved_when_it_was_not`.
