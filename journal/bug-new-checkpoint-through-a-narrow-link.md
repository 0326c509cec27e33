# A checkpoint's transfer through a narrow link was timed out while it was making progress

State: fixed
Found by: a tester of replication
Cost: A sender no longer gives up on a receiver that answers but whose disk hangs.

**How it showed.** Each replica's link carried 2 Mbit/s, and a follower with a new disk needed a checkpoint of 7 MB. The transfer began again 20 times in 200 s, and did not end.

**The cause.** Both ends gave each whole chunk 5 s. A link's six streams deliver out of order, so the next chunk was often further away than that while bytes kept arriving.

**The fix.** The receiver gives up only when no segment has arrived on any stream for 5 s. The sender gives up only when the receiver's regular answers stop.

Such a transfer is still several times slower than its link, which is part of [an open bug](bug-new-clients-behind-a-narrow-link.md).

**The test.** `a_transfer_is_not_timed_out_while_one_chunk_is_slow_to_arrive`.
