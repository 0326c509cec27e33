# A restored replica that kept running overwrites a majority that returns to its old machines

State: fixed
Found by: the repair of [a related bug](long-served-restore-overwrites-a-disk.md)
Cost: a request for a vote and a heartbeat each have up to 142 more bytes, and a new link for entries begins with 30 bytes for each election that the group has had. No call is added. The protocol between replicas is version 28.

**How it showed.** A group went back to machines that were left on, while one replica of its restored copy kept running. That one overwrote them.

**The cause.** Histories are compared only at the restart barrier. The machines that were left on vouch for each other and skip it, and the restored replica has passed it. Raft then follows the later term.

**The fix.** [The guard](../../decisions/guard-of-commits.md): nothing reaches Raft from a peer that lacks this replica's newest committed entry. The returned majority serves. The other replica waits for its operator, and its disk is spared too.

**The tests.** `a_restored_replica_that_kept_running_does_not_overwrite_machines_that_were_left_on`, and on real processes `test_a_restored_replica_that_kept_running_and_machines_that_were_left_on_spare_each_other`.
