# A restored group that had purged its log overwrote a disk from before the restore

State: fixed
Found by: the repair of [that bug](unmarked-group-overwrites-newer-disks.md), and a run of the whole check
Cost: each manifest has 30 more bytes for each leader that the group has had, up to 1,024 of them, and a checkpoint reads one entry of each new leader. Each replica syncs one more small file, at most once a second and off the vouchers' way. The protocol between replicas is version 27.

**How it showed.** A disk from before a restore was put back, was taken for a laggard's, and was overwritten. That took 2,000 commands on an idle machine, but once only 30. With 40 copies of that test on six cores it happened in 117 runs of 120.

**The cause.** Two histories are compared at each one's newest committed entry. Once the group had purged that place, only the terms were left to compare, and they were in order.
The case of 30 commands was the same. An entry weighs 4 KiB, and a checkpoint comes three times as soon while a peer is away. So both peers saved one and purged if the third replica took a few heartbeats to return, as the logs of all 117 failures show.
Also, the `milestone` file was never synced, so a power cut could leave an early one.

**The fix.** A checkpoint has a *lineage*: where each leader's entries begin, and the checksum of its first batch. That batch names a random boot, so it differs even where both histories had the same leader in the same term. The lineage travels with the checkpoint, and answers for the entries that the log has purged. It follows the manifest's old fields, so the folder's format stays.
A milestone is synced a second after it is written.

**What that did not see** was a disk that ends over 1,024 leaders back, or before the checkpoint that an earlier release left. [The guard](../../decisions/guard-of-commits.md) ends both. A lineage has room for 262,144 leaders, and a disk that it does not reach is copied to `kept-at-*` before it is replaced (`test_a_disk_from_before_all_that_its_leader_remembers_is_kept_when_it_is_replaced`).
Two histories can part within one leader's entries only if a saved image of that process's memory is resumed. That is excluded by assumption A4, and not fixed.

**The first try had two holes,** which an independent test found.
- It compared two runs of one leader only by their first batches, and only if those had the same index. After a restore the same replica mostly wins the same term, at another index. Runs now also differ by where they begin.
- The audit of results ran behind the barrier too. A waiting disk's checkpoint was outvoted by the other history, and its next start erased it. The audit now begins with Raft.

**Weighed and not built.** The digests reach further back than the log, but end at each restart. A list in a file of each replica's own would have gaps wherever it was sent a checkpoint.

**The tests.** `nor_does_it_once_that_group_has_confirmed_a_few_more`, `nor_does_it_once_that_group_has_purged_its_log`, `nor_is_its_checkpoint_taken_for_a_wrong_result`, `a_milestone_is_made_durable`, and those in `fork/lineage.rs`.
