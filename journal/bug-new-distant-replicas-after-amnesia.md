# With replicas 200 ms apart, an answer can come over 10 s after a series of kills and old disks has ended

State: open
Found by: the simulation, on fresh seeds

One of 40 fresh seeds of `distant-amnesia` refused a voucher as early 14 s after the last fault had ended. No answer was wrong.

The cause has not been traced, and no fix was tried. The leader's window of entries was full 355 times in that run, so the backlog may be more than its small entries carry at that distance.

The test, expected to fail, is `distant_replicas_answer_within_ten_seconds_of_the_last_fault`.
