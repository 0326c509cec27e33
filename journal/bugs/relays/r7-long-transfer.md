# Every transfer of a checkpoint that lasted over 10 s stalled until its link timed out

State: fixed
Found by: the review of replication
Cost: None.

**How it showed.** A transfer of 96 MiB on a sound link stopped after 51 MB, and resumed only after a timeout of 5 s.

**The cause.** The receiver says once a second that it is working, and the sender read nothing until it had sent everything. With nine frames unread, its link took in no more acknowledgements, and its window filled.

**The fix.** The sender reads the answers while it sends.

**The test.** `a_long_transfer_of_a_checkpoint_does_not_stall`.
