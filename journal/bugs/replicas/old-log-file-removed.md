# A replica exited if a log file that it no longer needed had been removed

State: fixed
Found by: a reading of the log's code
Cost: None.

**How it showed.** A `spare-*` file was removed under a running replica, as by a job that removes old files. The replica later exited with `the disk failed`. It did the same when it purged a log file that had been removed since the last scrub.

**The cause.** It renames such files to reuse them, and any failure to rename was fatal.

**The fix.** A file that is missing is logged, and a new one is made in its place.

**The tests.** `a_running_replica_does_without_a_spare_file_that_was_removed` and `a_running_replica_purges_a_log_file_that_was_removed_before_the_scrub_noticed`.
