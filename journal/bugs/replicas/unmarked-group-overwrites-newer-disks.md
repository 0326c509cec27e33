# A restored group that had stopped, or met no objection, overwrote newer disks

State: fixed
Found by: a review of [an earlier fix](old-group-overwrites-its-newest-disks.md), and an independent test of the core
Cost: the protocol between replicas has one more call, which adds a round trip at the restart barrier. While entries are committed, each replica checksums one and writes 30 unsynced bytes once a heartbeat, off the vouchers' way.

**How it showed.** A hub was restored with its machines, and its newest ones were put back one at a time. Each log was cut back to the snapshot. That happened whether the hub had stopped for good, was still asking, or served.
If only the newest folders were put back, all at once, the machines of a stopped hub took them for old.

**The cause.** Only a group that waited for its operator marked its folders and suspended its watermarks. Otherwise Raft decided, and no disk recorded which of its entries were committed.

**The fix.** A hub that has stopped for good is marked too.
Each replica also notes its newest committed entry, with a checksum, since two histories can share positions. Before it takes a floor, it compares that with each peer's log, and the peer's with its own. It waits if the two exclude each other, if a majority votes without its entry, or if the floor's log lacks it.
The barrier's model now checks that none of those holds in a group that has lost nothing.

**Weighed and not built.** To let the majority's history win by itself: both may hold receipts. To compare digests: a replica behind its barrier has none.

It missed [a group that had purged its log](long-served-restore-overwrites-a-disk.md), and [held back sound replicas](other-history-holds-a-rebooted-peer.md).

**The tests.** `test_the_newest_disks_of_a_restored_hub_can_be_put_back_one_at_a_time`, the two tests after it, and `a_disk_with_commands_that_its_group_has_lost_does_not_join_it`.
