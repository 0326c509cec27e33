# A restored group that has served for long overwrites a disk from before the restore

State: open
Symptom: If a restored group has served until its log no longer reaches back to where a disk from before the restore ends, it can take that disk for a laggard's, and **overwrite it.** That was also seen once after only 30 commands. Copy a folder before you put it back.
Found by: the repair of [that bug](bug-new-unmarked-group-overwrites-newer-disks.md)

**The cause.** Two histories are compared at each one's newest committed entry. Once the group has purged that place, only the terms are left to compare, and they may be in order. Nor is anything compared by a majority that skips the barrier, since its machines were left on and return together.

**Why it stays.** The first design used the digests, which reach further back but end at each restart. To close the gap, every checkpoint would have to name each run that its history has passed through. That changes the checkpoints' format, and the list would still need a bound.

**The test.** `nor_does_it_once_that_group_has_purged_its_log`.

`nor_does_it_once_that_group_has_confirmed_a_few_more` usually passes, but failed once on a busy machine: the disk joined after 30 commands. Whether the cause is the same is unknown. It is marked too.
