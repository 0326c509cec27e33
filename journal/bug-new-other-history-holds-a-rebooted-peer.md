# A replica of another history holds back a sound peer that reboots

State: open
Symptom: While a replica waits on a disk of another history, a sound peer that reboots waits too. That stops a group of three, until the first is given an empty folder.
Found by: an independent test of [the fix that caused it](bug-new-unmarked-group-overwrites-newer-disks.md)

**The cause.** The comparison is symmetric, and the barrier takes its floor from every log that answers. So the rebooted replica can neither use the other's log nor pass over it.

**Why the fix stays.** Before it, whichever history had the later term overwrote the other, and receipts were lost.

**Weighed, and not built.** The odd replica could rebuild itself when most voters differ from it, but it may be the one disk that holds the true history. Or it could then answer as an empty disk while it keeps its files. That looks sound, but changes the barrier, whose model has only one history and so cannot check it.

**The tests.** `test_a_sound_replica_reboots_beside_one_of_another_history` shows it, and `test_that_replica_serves_once_the_other_has_an_empty_folder` the way on.
