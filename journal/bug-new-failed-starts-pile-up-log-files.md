# Failed starts pile up log files, until the replica cannot start

State: open
Symptom: A replica that exits after opening its log, about as many times in a row as `ulimit -n` allows files, then starts only with a higher limit.
Found by: an independent test of the core

**How it showed.** A hub's port for clients was taken during 1,050 starts at a limit of 1,024. It then failed with the port free too.

**The cause.** Each start adds a log file, all of them stay open, and only a checkpoint removes any.

**What was done.** A hub now tries its ports before it opens its log, which cures that case: see `test_starts_that_fail_for_a_taken_port_add_no_log_file`. Later failures still add a file. Opening old files on demand would cure those, and was not tried.

**The test.** `test_starts_that_fail_after_the_log_is_open_do_not_each_add_a_file`.
