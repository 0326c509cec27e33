# A group whose disks are mostly old copies serves from them on other machines

State: fixed
Found by: the check of the promises
Cost: A group needs `member adopt` when half or more of it moves at once, and after a power cut if its machines keep no `/var/tmp`. A ledger that was founded on another machine waits for a hub. Each replica syncs 40 bytes a second there, off the vouchers' way.

**How it showed.** Most of a hub's replicas were started from backups on new machines, or in new containers. The hub served, the receipts since the backup were gone, and their money could be spent again.

**The cause.** A disk counted as intact unless its machine knew a newer one.

**A wrong turn.** This was listed as a limit, since a restore looks like a move with current disks. That shows only that the group must act alike in both cases. It can stop in both.

**The fix.** A disk counts only if something vouches for it. The barrier's model got old and current disks on new machines first, and finds a loss under the old rule.

| Who vouches | When |
|---|---|
| Its machine | It has a watermark of the folder's present generation. A move raises the generation, so a machine that the replica has left vouches for no later copy. |
| An operator | `member adopt` names the present start, and is kept only in memory. So neither a script nor a backup can hold it. |
| The ledger, for a hub's founding folders | It has no root of that hub, which has then given no receipt. |
| A hub, for the ledger's founding folders | It has never heard from the ledger, and nor has any other hub that answers. |

**The same mistake elsewhere.**

- The watermark's name depended on `replica.listen`, so a new address hid an old disk. It now depends on the key and the group, and older files are renamed.
- Each start adds a log file, so a copy that had been tried elsewhere a few times looked newer than the watermark. The log must now hold the watermark's own file in full.
- Failed writes of the watermark were dropped in silence, and it fell ever further behind. They are logged, and the copy is erased. It is also synced, and written at a clean stop.

**What the first fix got wrong,** as an independent test of it showed:

- A mistaken `hub found`, or a resumed `solana deploy`, replaced the watermark, so the real disk was taken for old. The watermark now stays, and the new folder needs a witness.
- An earlier release's record could replace a newer one, and folders that had moved under that release kept their generation. The later record is now kept, and the upgrade raises the generation.
- A hub at the barrier did not keep another hub from confirming a ledger's second founding.
- `meterline dev` waited in silence on another machine. It now names the command that lets it go on.

**Rejected.** A mark of the founding in the folder comes back with a backup. A word from the operator at each founding would have broken the documented steps.

[Snapshots of whole machines](hub-restored-with-its-machines.md) and [a whole fleet that is founded twice](../commands/fleet-founded-twice.md) are not cured by this.

**The tests.** `a_group_that_is_restored_onto_other_machines_does_not_serve`, `any_number_of_old_disks_on_new_machines_is_safe`, `crates/platform/replica/tests/group/adoption.rs` and `tests/scenarios/test_new_machines.py`.
