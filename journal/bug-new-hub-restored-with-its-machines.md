# A group serves from old disks if its machines' records are as old

State: open
Symptom: If most of a hub's or the ledger's machines are restored whole from snapshots, **what was confirmed since is lost.** One such machine is enough if a removed member is then declared lost.
Found by: a review of the design

**The cause.** Only a machine's own watermark shows its disk to be old, and a snapshot restores both. These cases look the same:

- The machines that a majority has left are started again, with the folders that stayed on them.
- After a power cut, the disks are replaced by copies from the last second before it.
- A restored machine and a replica that missed a change of members take themselves for the group as it was.

A hub stops when it reads a root that it lacks. So only receipts since its newest root go unnoticed, and each provider's cap bounds those. The ledger has no such bound.

**What was done.** The watermark is synced each second and at a clean stop, where it used to lag by as long as the kernel kept it. No witness elsewhere was built. These were weighed:

| A witness | What it leaves |
|---|---|
| A log position and the membership's number at the validators | The time since the last report, unless receipts wait for it, against S4. After a power cut the hub would also wait for the validators. |
| Providers, who show their newest receipt when they connect | The time until that provider connects. It needs a new message, and each provider's store must keep that receipt at hand. |
| An operator's word whenever no majority has its record in memory | Nothing but snapshots with memory. But every power cut would need an operator. |

**The tests.** `a_group_that_is_restored_with_its_machines_does_not_serve` and `a_restored_machine_and_a_laggard_with_old_files_do_not_go_on_without_a_removed_member`.
