# A group whose disks are mostly old copies serves from them, unless its machines remember newer ones

State: open
Symptom: If most of a hub's replicas are started from old copies on machines that do not remember newer ones, **receipts are lost,** and their money can be spent again.
Found by: the check of the promises

Receipts are lost, and their money can be spent again. It needs old disks on a majority, which in a group of one is one disk. That is outside assumption A2, and [operators are told never to restore a hub](../docs/operations.md#never-restore-a-hub).

**What was done.** [A machine now notices a disk that is older than the one it last wrote.](bug-new-old-disks-on-their-own-machines.md) These cases are left:

- The copies are started on other machines, at other addresses, or in containers that have neither the host's `/dev/shm` nor its `/var/tmp`.
- Whole machines are restored, or the copy has meanwhile run elsewhere until its log files have higher numbers, or was repaired or started with the unsafe flag there.
- The machine was rebooted, and the copy is newer than the watermark in `/var/tmp`. That lags by a second, or after a loss of power by as long as the kernel keeps unwritten data. To close this would cost each commit a sync of a second disk.

**Why the group cannot fix the first two.** Its disks and machines are then in just the state that they would have if it had lost power when the copies were made, and had been moved. In that case it must serve. Only a party outside it can know better.
For a hub the ledger is one: the hub stops when it reads a root that it did not make, so only receipts since the newest root are at risk, and each provider's cap bounds those. The ledger has no such party.

**The test.** `a_group_that_is_restored_onto_other_machines_does_not_serve`.
