# One replica of a restored group overwrote the two newest disks

State: fixed
Found by: an independent test of the core
Cost: that replica waits until it is given an empty folder.

**How it showed.** A restored hub waited for its operator. Two newest disks were put back, and served without the third. That one then returned on its old disk, took the lead, and cut their logs back.

**The cause.** The waiting group's elections had given the old log a later term. Its mark kept only starting peers away, and did not hold the marked replica itself back.

**The fix.** A marked replica [compares its history](unmarked-group-overwrites-newer-disks.md) as any other does. A replica also waits if a majority would elect it although it lacks what they have committed. The barrier's model checks that this never holds in a sound group.

**The test.** `test_a_replica_of_a_group_that_waited_does_not_lead_the_newest_disks`.
