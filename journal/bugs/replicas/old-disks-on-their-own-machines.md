# A group served from old disks, although its machines had just proved them old

State: fixed
Found by: the check of the promises
Cost: Each replica has one more thread, and writes a few bytes to `/var/tmp` each second, so its service may not have a private one. A group with a majority of old disks now waits for an operator, even if the rest could have repaired it.

**How it showed.** A hub of one, or all three replicas of a hub, were started on copies of their folders from a few seconds before. The hub served at once, and the same voucher was paid again. A ledger of one undid a transfer.

**The cause.** A witness's record that spoke against the disk was treated like a missing one, and was erased. So the disk never counted as one that had lost data.

**The fix.** A disk whose log ends before the machine's *watermark* counts as lost. A minority of such disks is repaired as before, a majority waits for an operator, and a group of one refuses to start.
The watermark is the witness's record, or after a reboot a copy of it in `/var/tmp` (`replica::watermark`). Founding a group erases both.
A tester got round the first form by one start on empty folders, which erased the record while the copy lagged. Each start now updates the copy first.
[The watermark was wrong after a repair,](watermark-after-a-repair.md) and [after the flag](../commands/flag-needed-twice.md).
[Other machines still cannot tell.](old-disks-on-other-machines.md)

**The tests.** `a_group_of_one_refuses_a_disk_that_its_machine_knows_to_be_old`, `a_start_on_an_empty_folder_does_not_make_a_machine_forget_its_watermark` and `a_group_whose_machines_know_that_its_disks_are_old_waits_for_an_operator`.
