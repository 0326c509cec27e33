# The repeat of a killed `accept` hid a sum that was owed

State: fixed
Found by: an independent test of [a fix](killed-accept-refuses-its-repeat.md)
Cost: None.

If an `accept` with no `--request` was killed and its hub forgot the attempt, a repeat said "refused" where the outcome was `undivided` or `short`. So its payer was not given that sum.

**Cause.** `tell_once` passed on a killed run's verdict only if it was a success, and those two exit with 1.

**Fix.** It claims and prints them too, unless the repeat's own verdict names a sum.

Tests: `test_a_repeat_tells_of_a_sum_that_cannot_be_divided_among_killed_runs` and `test_one_repeat_tells_of_a_sum_that_is_short_of_a_killed_runs_price`.
