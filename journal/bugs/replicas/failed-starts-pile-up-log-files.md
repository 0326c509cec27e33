# Failed starts piled up log files, until the replica could not start

State: fixed
Found by: an independent test of the core
Cost: until the next checkpoint, each failed start takes 4 KiB of memory, as well as of disk.

**How it showed.** A hub's port for clients was taken during 1,050 starts at a limit of 1,024 descriptors. It then failed with the port free too.

**The cause.** Each start adds a log file, all of them stayed open, and only a checkpoint removes any.

**The fix.** A hub first tried its ports before it opened its log, which cured only that case. Now a start keeps small files beyond the sixteenth in memory, and closes them.

The files still piled up. So a hub also notes the lease for which a start has failed, and checks that note and its key before it opens its log. A start that is killed still adds a file.

Reusing the last file was rejected, since the restart barrier tells runs apart by their files. So was opening a file for each read, which races with its removal.

**The tests.** `test_starts_that_fail_for_a_taken_port_add_no_log_file`, `test_starts_that_fail_after_the_log_is_open_do_not_each_add_a_file`, `test_starts_with_a_wrong_hot_key_add_no_log_file` and `test_starts_that_fail_after_the_log_is_open_do_not_each_cost_later_starts_a_descriptor`.
