# `move` deposited the money that an overlapping `withdraw` had reported as withdrawn

State: fixed
Found by: a tester of the clients
Cost: A move fetches one more proof, and reads the hub's feed since its newest root.

`withdraw 300000` waited for its root, and the payer ran `move`. They reported 300,000 and 1,000,000 from an account of 1,000,000, and all of it was locked at the new hub.

A move took all that the account paid out while it ran. It now takes [only what was released for moves](repeated-move-after-a-top-up.md).

Tests: `a_move_leaves_a_withdrawals_money_and_takes_an_earlier_moves`, and the scenario `test_a_move_leaves_the_money_of_an_overlapping_withdrawal`.
