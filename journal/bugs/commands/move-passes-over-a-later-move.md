# `move` exited with 0 although a later move's money was on the key

State: fixed
Found by: a tester of the fixes
Cost: A move also exits with 3 if it leaves money that was paid for a later withdrawal, which takes a top-up while the move runs.

One root saw a withdrawal, a move, a top-up of 500,000, and a second move that was killed. The first move collected all of it, deposited its own part, and exited with 0. Its `left` was right, and no money was lost.

A move reads the hub's record only up to its own request, and took whatever was paid beyond that for withdrawals. It now counts that as money that may be a move's, and exits with 3.

Test: `a_move_says_when_a_later_moves_money_may_be_on_the_key`.
