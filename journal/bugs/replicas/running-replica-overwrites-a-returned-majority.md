# A restored replica that kept running overwrites a majority that returns to its old machines

State: open
Symptom: If a group goes back to machines that were left on, while one replica of its restored copy keeps running, that one can **overwrite them.** Stop every replica of a restored group before you start the old machines.
Found by: the repair of [a related bug](long-served-restore-overwrites-a-disk.md)

**The cause.** Histories are compared only at the restart barrier. The machines that were left on vouch for each other and skip it, and the restored replica has passed it. Raft then follows the later term.

**Weighed, and not built.** To compare milestones on each new link, before any vote or entry crosses it. That puts a call on the way of every election, and a wrong verdict would stop a sound group.
Or a follower could refuse any entry or checkpoint that replaces one which it has applied. That saves the disks, but the group still follows the later term and stalls, so it also needs a state that tells the operator why. Neither has been tried.

**The test.** `a_restored_replica_that_kept_running_does_not_overwrite_machines_that_were_left_on`. It failed in 4 runs of 6, since the returned machines may win the election. Their Raft then stopped at an assertion, with its log cut back.
