# A `withdraw` that is paused through a whole presentation window reports part of the refund as its own

State: open
Found by: a tester of the fixes

`withdraw 300000` was paused before its root. The hub was frozen, and a `move` deposited the whole refund of 1,000,000. The withdrawal then reported 300,000 as paid, and exited with 0. No money is lost.

It takes its part for paid once the account's `withdrawn` has reached what the root released, but a refund raises `withdrawn` too.

The fix left to try is to report no success if the withdrawal collected nothing itself and the window has closed.

Test: the scenario `test_a_withdrawal_that_outlasts_a_freeze_is_not_reported_twice`.
