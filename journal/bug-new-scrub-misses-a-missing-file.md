# A running replica did not notice that one of its files was gone, so its next restart lost data

State: fixed
Found by: a tester of replication
Cost: None.

**How it showed.** A layer of the checkpoint was removed under a running hub of one, as by a job that removes old files. Nothing was logged, and after a plain restart the hub refused every start, although it had held its whole state in memory.

**The cause.** The scrub read layers through their open descriptors, ignored a missing manifest, and took its list of log files from the folder.

**The fix.** Each pass also checks that every file which a start would need is in the folder. One that is not counts as damaged, and is written again from memory like one that has rotted. A restart before the next pass still finds it missing.

**The test.** `the_scrub_replaces_a_file_that_was_removed_under_a_running_replica`.
