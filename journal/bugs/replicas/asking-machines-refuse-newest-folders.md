# Restored machines that have met no objection take the newest folders for old

State: fixed
Found by: an independent test of [a related fix](unmarked-group-overwrites-newer-disks.md)
Cost: that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start.

**How it showed.** If restored machines have run their group and nobody has objected, the newest folders count as old there. The group then waits as a lost majority, unless their records in `/var/tmp` are put back with them.

**The cause.** A machine's watermark follows the restored log until that is contradicted.

**Weighed, and not built.** To keep the earlier watermark valid while a replica lacks corroboration. Every reboot would then pass through a state in which the machine vouches for an older disk, although the replica votes meanwhile. That state can last: a replica that reaches neither the ledger nor the validators still acknowledges the receipts of a peer that does. It would trade a stop that has a way on for a possible loss, and needs the barrier's model first.

**The fix.** A start asks for its [anchors](../../decisions/anchors-of-groups.md) before Raft, so a machine that waits has not moved its watermark. A restored group that has served still needs its records put back.

**The test.** `test_a_restored_machine_that_has_only_asked_takes_the_newest_folder`.
