# After a repair, a machine took old disks for new ones, and new disks for old ones

State: fixed
Found by: a tester of the operator's procedures, and a tester of replication
Cost: Each repair syncs the folder once more, and leaves an empty file, `generation-N`. The records in `/dev/shm` and `/var/tmp` are 8 bytes longer. The older ones are still read, so no version was raised.

**How it showed.** Each replica of a hub in turn was given an empty disk, and was repaired. All three were then started on their former disks, on the same machines. The hub served, and a voucher that had been receipted since was paid again.
In the other direction, each replica was rebuilt on a second machine, and the current disks were later moved back to the first machines. All were taken for old, and a sound group waited for an operator.

**The cause.** [The watermark](old-disks-on-their-own-machines.md) compared the numbers of log files. Those order only one log. On an empty disk they begin at 0, and on a damaged or old one they go on from the last sound file.

**The fix.** A folder has a *generation*, which the watermark holds too, and which is compared first (`replica::log::generation`). A replica raises it durably at the end of a repair, before it removes `lost-data` and before it serves.
The new generation is above the folder's and the watermark's, and is at least the date, since the machine may not know the earlier ones. So the watermark no longer has to be erased after a repair.
Numbering a new log from the watermark would have been less code, but would not have covered a log whose sound part is kept.

**What is left.** A sound disk can still be taken for an old one, if it was rebuilt from empty on a machine that had no watermark, whose clock was behind the time of an earlier repair, and is then moved to a machine that knows that repair. The same can follow if someone removes `generation-N`. A minority of such disks is repaired once more.
A repair by an earlier program raised no generation.

**The tests.** `a_copy_from_before_a_repair_is_known_to_be_old`, `a_repaired_disk_is_not_taken_for_old_after_a_loss_of_power`, and `tests/scenarios/test_replaced_disks.py` on the real programs.
