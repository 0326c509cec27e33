# A repeated `move` exits with 0 and leaves an earlier move's money on the key, if the old hub is frozen or unreachable

State: open
Found by: a tester of the fixes

A move was killed, its 1,000,000 was collected, and the account was topped up with 5,000. The second move deposited 5,000 and exited with 0, where it should exit with 3 and advise `deposit`. No money is lost.

Without the hub's record, a move knows nothing of what was paid between the last move's deposit and its own start. It takes all of that for withdrawals.

The fix left to try is to have doubts whenever no record covers that range.

Test: the scenario `test_a_move_without_the_hubs_record_says_that_money_is_on_the_key`.
