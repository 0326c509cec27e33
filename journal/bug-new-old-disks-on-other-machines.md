# A group whose disks are mostly old copies serves from them, unless its machines remember newer ones

State: limit
Symptom: If most of a hub's replicas are started from old copies on machines that do not remember newer ones, **receipts are lost,** and their money can be spent again.
Found by: the check of the promises

Receipts are lost, and their money can be spent again. It needs old disks on a majority, which in a group of one is one disk. That is outside assumption A2, and [operators are told never to restore a hub](../docs/operations.md#never-restore-a-hub).

**What was done.** [A machine now notices a disk that is older than the one it last wrote.](bug-new-old-disks-on-their-own-machines.md) These cases are left:

- The copies are started on other machines, at other addresses, or in containers that have neither the host's `/dev/shm` nor its `/var/tmp`.
- Whole machines are restored, or the copy has meanwhile run elsewhere until its log files have higher numbers, or was repaired or started with the unsafe flag there.
- The machine was rebooted, and the copy is newer than the watermark in `/var/tmp`. That lags by a second, or after a loss of power by as long as the kernel keeps unwritten data. To close this would cost each commit a sync of a second disk.

**Why no rule can tell.** Each case has a twin in which nothing was lost, and in which the group must serve by itself.

| The copies | The history that looks the same |
|---|---|
| Snapshots of whole machines, or copies newer than the watermarks | The power failed on all, just after the copies were made |
| Folders that start on other machines | The same, and the containers were then made anew, or the volumes were attached elsewhere |
| Folders as `fleet write` made them, which is the test's case | The group's first start |

The two histories differ in one voucher, which was receipted after the copies were made, and before the next seal. Only its payer and its provider know of it, and they may be the last to come back.
The disks, the machines, the ledger and the validators are the same in both, so the group must act alike in both.

| A witness or a rule | Why it is no fix |
|---|---|
| The ledger | It is used: a hub stops when it reads a root that it did not make. So only receipts since the newest root are at risk, and each provider's cap bounds those. The ledger has no such party itself. |
| The validators | They hear of a receipt only at its seal, a few seconds before the ledger does. To know more, they would have to sync each receipt before it left. They would then be replicas, which can be restored too, and receipts would stop without them, against S4. |
| Relays or providers, who show their newest receipt when they connect | The hub cannot wait for all of them, and the first to connect may be the one at which the money is spent again. |
| Waiting for an operator whenever most machines have no watermark | It tells nothing apart, but stops both histories of the second row. A group in containers, as in `deploy/`, would stay down after each blackout, and the question would go to the operator who has just chosen to restore it. The other two rows would remain. Not built, except [beside a member that is declared lost](membership.md#what-we-got-wrong), where an operator is present already. |

**The test.** `a_group_that_is_restored_onto_other_machines_does_not_serve`.
