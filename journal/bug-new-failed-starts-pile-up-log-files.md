# Failed starts piled up log files, until the replica could not start

State: fixed
Found by: an independent test of the core
Cost: until the next checkpoint, each failed start takes 4 KiB of memory, as well as of disk.

**How it showed.** A hub's port for clients was taken during 1,050 starts at a limit of 1,024 descriptors. It then failed with the port free too.

**The cause.** Each start adds a log file, all of them stayed open, and only a checkpoint removes any.

**The fix.** A hub first tried its ports before it opened its log, which cured only that case. Now a start keeps small files beyond the sixteenth in memory, and closes them.

Reusing the last file was rejected, since the restart barrier tells runs apart by their files. So was opening a file for each read, which races with its removal.

**The tests.** `test_starts_that_fail_for_a_taken_port_add_no_log_file` and `test_starts_that_fail_after_the_log_is_open_do_not_each_cost_later_starts_a_descriptor`.
