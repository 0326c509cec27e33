# A running replica did not notice that one of its files was gone, so its next restart lost data

State: fixed
Found by: a tester of replication
Cost: None.

**How it showed.** A layer of the checkpoint was removed under a running hub of one, as by a job that removes old files. Nothing was logged, and after a plain restart the hub refused every start, although it had held its whole state in memory.

**The cause.** The scrub read layers through their open descriptors, ignored a missing manifest, and took its list of log files from the folder.

**The fix.** Each pass also checks that every file which a start would need is in the folder. One that is not counts as damaged, and is written again from memory like one that has rotted. A restart before the next pass still finds it missing.

The first fix missed the empty files. The writer went on into a prepared log file that had been removed, and confirmed entries there, and a folder that no longer said whose it was stopped the next start.
The writer now looks for a prepared file before it uses it, and each pass makes the folder's two marks again.

**The tests.** `the_scrub_replaces_a_file_that_was_removed_under_a_running_replica` and `a_running_replica_makes_its_empty_files_again_if_they_are_removed`.
