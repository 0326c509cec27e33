# A checkpoint's transfer through a narrow link may not end

State: open
Found by: a tester of replication

**How it shows.** Each replica's link carried 2 Mbit/s, and a follower with a new disk needed a checkpoint of 7 MB. It was not repaired in 200 s, although 51 MB were sent to it. With `streams = 1` it was repaired in 57 s.

**The causes.** Both ends gave each whole chunk 5 s, so the transfer began again 20 times. That is fixed: the receiver gives up only when no segment has arrived on any stream for 5 s, and the sender only when the receiver's regular answers stop.
A sender therefore no longer gives up on a receiver that answers but whose disk hangs. `a_transfer_is_not_timed_out_while_one_chunk_is_slow_to_arrive` tests this part.

The other cause remains. A stream that is slow to deliver one segment is taken for dead, and its segments are sent again. In the test below, 10 MB take 62 MB.

**What was tried.** A transfer's wait for a stream was doubled, up to seven times, whenever one that had been taken for dead answered. The test below then passed. That change is left out, since it was run neither on real processes nor in the simulation.

**The test.** `a_transfer_learns_that_its_streams_are_slow_and_sends_little_twice`.
