# A newest log file that was emptied or overwritten passed for an unused one, and its receipts were lost

State: fixed
Found by: a tester of operations
Cost: One more small write and sync for each log file; a group of one waits for that sync, at its start and once in each 64 MiB of log; the folder's format is now 11, and the replicas' version 15.

**How it showed.** The newest log file of a stopped hub was cut to nothing, or filled with other bytes. A hub of one, or of three with that damage on each, removed the file and served without its receipts.

**The cause.** The next file is prepared before it is needed, so a last file without one sound record is normal. Nothing outside that file said whether it had been used.

**The fix.** After its first sync in a new file, the writer puts a mark behind the end of the file before it. A start that finds this mark and no sound beginning of the next file has found damage.
A group of one syncs the mark before it confirms anything in the new file. A larger group syncs it in the background, since its barrier covers that moment.

**The test.** `a_newest_segment_that_was_emptied_or_overwritten_does_not_pass_for_unused`.
