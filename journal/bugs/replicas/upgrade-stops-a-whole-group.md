# An upgrade pauses a large hub for over 10 s

State: open
Symptom: An upgrade that changes the replicas' protocol stops a whole group at once, which took 12.7 s at 50 million pairs.
Found by: [an upgrade under load](../../decisions/upgrade-under-load.md)

**The cause.** Replicas of two versions refuse each other, so all restart together, and all restore their state at once.

**Why it stays.** Nothing was built. To answer 0.2.0's messages is not enough: it cannot decode this release's commands, and would count an unknown disk as intact at the barrier. A mixed group would need both sets of rules, and a switch in the log.
A new process could instead restore the checkpoint while the old one serves, which would save 6.4 s. That needs the state's memory twice, and the old process removes layers meanwhile.

**The test.** `a_member_that_runs_the_last_release_is_answered`.
