# A replica that had lost some of its log files started as if it were whole

State: fixed
Found by: the review of replication
Cost: Each log file begins with one more small record, in format 9.

**How it showed.** A hub of one failed to start, which left a log file with no entries, and then lost its older log files. It started with no error, a total fell, and the same money was receipted twice.
In a group of three such a replica skipped the restart barrier, and helped to elect a leader that lacked confirmed commands.

**The cause.** A log without entries was taken to reach back to any checkpoint. Nothing said how far the missing files had gone. The same held at the other end: a log whose newest files were gone looked like one that ended there.

**The fix.** Each file begins with the index at which the older ones end, and a start compares that with the checkpoint. A file is ended only once its successor exists, so an ended file with no successor is damage too.

**The tests.** `a_group_of_one_refuses_to_start_without_its_oldest_segments`, the same for its newest, and `the_witness_does_not_vouch_for_a_log_that_has_lost_its_oldest_segments`.
