# Layers sent to a follower that was catching up made its leader purge the log that it needed

State: fixed
Found by: the simulation, once a change had shifted its schedule
Cost: a follower that lacks some of the log may be sent those entries and newer layers at once

**How it showed.** In seed 1 of `one-in-flight` at `d1cfa7be`, a restarted follower 100 ms away installed a checkpoint each second for 45 s, and never served again. The bug is older than that commit.

**The cause.** A leader also [sends layers outside Raft](../../decisions/catching-up.md), to a follower that is behind in applying. That began as soon as Raft's own transfer had ended, since there was a newer checkpoint by then. It noted that the follower needed the log only after that newer one, so the leader purged the entries which Raft was about to send. Raft then sent a checkpoint again.
[Two](distant-follower-gets-checkpoints-for-ever.md) [earlier](follower-taken-for-slow-never-recovers.md) bugs had the same symptom.

**The fix.** Such a transfer notes no index beyond what the follower has synced. Nothing changes for a follower that has the log up to the checkpoint.

**Weighed and not built.** To send no such layers until the follower has an entry after its last checkpoint. The same purge could then come one entry later.

**The test.** `a_sick_leader_costs_only_time_although_one_tiny_entry_is_in_flight`. It fails at `d1cfa7be`, and passes there with this fix alone. It has no test that is independent of a seed's schedule.
