# On a busy machine checkpoints starved, and the log was not purged

State: fixed
Found by: the review of the tests
Cost: Writing checkpoints and the scrub now compete for cores with the threads that answer vouchers. The cost in speed was not measured.

**How it showed.** `every_receipt_survives_killing_all_nodes_after_the_log_was_purged` was run six at once on two cores. It failed in 1 of 24 runs, and again in 2 of 18, since old log files were still there. No receipt was lost, but a longer log takes more disk and lengthens a restart.

**The cause.** The `chores` thread writes checkpoints, and ran at the lowest of a node's priorities, a niceness of 10. The log is purged only up to a checkpoint.
That thread also prepares and retires log files, stores a checkpoint from a peer, runs the scrub, and makes the last writes of a repair.

**The fix.** The thread has the normal priority. Checkpoints and the scrub are still paced. None of 48 such runs then failed, and the oldest batch that a log kept was number 170 of 200, or a later one.
A hub's `sealer`, `certifier` and `keys` threads still run in the background, as does the one that copies the watermark.

**The test.** `checkpoints_are_written_at_the_normal_priority_and_roots_are_made_below_it` reads the niceness of the threads of real replicas. It cannot tell the priorities apart if the tests themselves run at a niceness of 19.
