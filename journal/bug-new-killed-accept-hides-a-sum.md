# The repeat of a killed `accept` hides a sum that is owed

State: open
Symptom: If an `accept` with no `--request` is killed and its hub forgets the attempt, a repeat says "refused" where the outcome is `undivided` or `short`, so its payer **is not given that sum.**
Found by: an independent test of [a fix](bug-new-killed-accept-refuses-its-repeat.md)

`tell_once` passes on a killed run's verdict only if it is a success. It should also claim and print those two.

Test, expected to fail: `test_a_repeat_tells_of_a_sum_that_cannot_be_divided_among_killed_runs`.
