# A repeated `move` exited with 0 and left an earlier move's money on the key, if the old hub was frozen or unreachable

State: fixed
Found by: a tester of the fixes
Cost: If the old hub is frozen or unreachable, a move exits with 3 after an ordinary earlier withdrawal too, although it has deposited all that it should. It may first wait 15 s for the hub.

A move was killed, its 1,000,000 was collected, and the account was topped up with 5,000. The second move deposited 5,000 and exited with 0, where it should exit with 3 and advise `deposit`. No money is lost.

Without the hub's record, a move knows nothing of what was paid between the last move's deposit and its own start. It took all of that for withdrawals.

A move now asks the hub whenever the account has paid out before, and has doubts if no record covers that range.

Test: the scenario `test_a_move_without_the_hubs_record_says_that_money_is_on_the_key`.
