# A follower could purge the log that a peer needed, if that peer had only just fallen silent

State: fixed
Found by: a test of replication that failed once on a busy machine
Cost: A purge waits for the peers' next reports.

**How it showed.** A new leader had to send a checkpoint to a follower that had been away, and the failover waited for it. No answer was wrong.

**The cause.** A replica [keeps the log for a peer that is away](x2-leader-dies-while-a-follower-is-behind.md). But it counted a peer as away only once that peer's last report was ten ticks old, and a purge could come first.
This was found by reading the code, and the first failure did not recur, so it is only the likely cause of that one.

**The fix.** A replica keeps the log for every peer, by that peer's last report and within the same bound.

**The test.** `the_log_is_kept_for_a_follower_that_nobody_has_missed_yet`.
