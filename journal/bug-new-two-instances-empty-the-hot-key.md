# Two instances that settle together can empty the hot key, and then cannot present at another hub

State: open
Found by: a tester of the fixes

This is a hole in [the fix that keeps 50 fees](bug-new-settling-empties-the-hot-key.md). A holder and a member had 101 pairs reserved, and the key had 107 fees. Both counted 57 spare fees, and both sent the same 57 transactions. A second hub was then frozen, and 900,000 of receipts ran out of time.

The fix left to try is to settle in rounds that each spend an eighth of the spare fees, and to read the balance and the reservations again before each. That was written and compiles, and has not been run.

Test, expected to fail: `two_instances_that_settle_together_leave_fees_on_the_hot_key`.
