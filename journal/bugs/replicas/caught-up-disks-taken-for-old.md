# Old copies that caught up on other machines are taken for old on their first machines

State: fixed
Found by: a tester of the core
Cost: A majority that moves back at once still needs `member adopt`, as after any such move.

One replica at a time moved to a second machine with an earlier copy of its folder, and caught up there. Later a majority moved back at once, each with its current disk.
Each first machine said that the disk was older than the one it last wrote. The only way on was the unsafe flag. Nothing was lost.

**The cause.** The replica caught up without raising its generation. Its log files were numbered on from the copy's, and stayed below the first machine's watermark.

**The fix.** A replica raises its generation whenever it passes the barrier on a machine that did not know its disk. That is safe now that [a group of old copies cannot pass](old-disks-on-other-machines.md).
The first machines cannot tell these disks from backups that were taken on the second ones, so the group must still wait for a word. Generations of different machines are ordered by the date, so a clock that is far behind can still make a disk look old.

**The test.** `test_disks_that_caught_up_elsewhere_are_not_taken_for_old`. It used to demand that the group serve with no word, which would have lost receipts in the other case.
