# A hub that might be old sealed epochs, and took its operator's commands

State: fixed
Found by: an independent test of the core
Cost: after a start of a whole hub, its first seal waits for the same answers as its clients do.

**How it showed.** An old copy found its seal overdue, computed the very root that a move had posted, and so passed for current. A restored hub that waited for its operator got two validators to sign its own root, so that the real hub could never post again. Such a hub also listed and changed its rules.

**The cause.** Only clients' connections waited for corroboration.

**The fix.** Seals, and queries that read the state, wait too. A root that was sealed before the start is still offered, since a sound hub must be able to collect signatures that its log had not yet recorded.

**The tests.** `test_a_hub_that_may_be_old_seals_no_epoch` and `test_a_hub_that_was_found_old_takes_no_rule`.
