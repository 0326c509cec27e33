# A `withdraw` that was paused through a whole presentation window reported part of the refund as its own

State: fixed
Found by: a tester of the fixes
Cost: A withdrawal that another command collected before the freeze exits with 3 too, if it resumes only after the window.

`withdraw 300000` was paused before its root. The hub was frozen, and a `move` deposited the whole refund of 1,000,000. The withdrawal then reported 300,000 as paid, and exited with 0. No money is lost.

It took its part for paid once the account's `withdrawn` had reached what the root released, but a refund raises `withdrawn` too.

If a withdrawal has collected nothing itself and the window has closed, it now says that it is not known to be paid, and exits with 3. The ledger does not show which transaction paid its part.

Test: the scenario `test_a_withdrawal_that_outlasts_a_freeze_is_not_reported_twice`.
