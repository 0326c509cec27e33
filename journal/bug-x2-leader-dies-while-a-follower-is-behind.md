# If the leader dies while a follower is far behind, the hub waits until that follower has caught up

State: open
Found by: fault workloads under load

**How it shows.** A follower was paused for 60 s at 520,000 vouchers a second and 50 million pairs, and the leader was killed as it woke. There was no receipt for 22 s. No answer was wrong.

**The cause.** A commit needs both of the replicas that are left, and Raft lets a follower store a new entry only once it has all the older ones, or a checkpoint. So the outage is as long as that transfer.

**What was done.** Three things that lengthened it are fixed: [long transfers stalled](bug-r7-long-transfer.md), [large appends timed out](bug-r3-narrow-link.md), and [the new leader resigned to that follower](bug-d6-resigning-too-soon.md) and fell silent.
Also, only the leader kept its log for a follower that was away, so its successor had to send a whole checkpoint and wait until that was restored. Every replica now keeps that log, up to twice the size of the state, at the cost of that much disk.
The follower stores it without waiting to apply it. So the outage follows the bytes that were missed, and no longer the number of pairs (`a_new_leader_has_kept_the_log_for_a_follower_that_was_away`).
A checkpoint is still needed if the follower has lost its disk, has missed more than that, or fell silent before the new leader last started.

The run at full size needs a whole machine and was not repeated, so the effect of all this on the 22 s is not known.

**What is left to try.** Let a follower store and acknowledge new entries while the older ones are still on their way. That changes Raft's rules for elections and the restart barrier, and was not tried. A group of five rides out both faults.

**The test.** `a_failover_does_not_wait_for_a_follower_that_is_far_behind` is a small form of it, in which a narrow link stands for a large state.
