# A checkpoint's transfer through a narrow link might not end

State: fixed
Found by: a tester of replication
Cost: On a link that has just been slow, a dead stream is noticed later; probes are sent less often between distant replicas; a receiver no longer gives up on a sender whose disk hangs, and waits for the next leader instead.

**How it showed.** Each replica's link carried 2 Mbit/s, and a follower with a new disk needed a checkpoint of 7 MB. It was not repaired in 200 s, although 51 MB were sent to it. With `streams = 1` it was repaired in 57 s.

**The causes.** Both ends gave each whole chunk 5 s, so the transfer began again 20 times. A stream that was slow to deliver one segment was taken for dead, and its segments were sent again. And probes took half of such a link.

**The fix.** A transfer ends only when its link has been silent for 5 s. A stream acknowledges even a part of a segment, and counts as dead only after three times the silence that working streams have lately had.
Probes are three ticks apart, and ticks lengthen with the link's queue.

On real processes, with 2 Mbit/s to each replica and six streams, a follower was then rebuilt from a checkpoint of 8 MB, under load, in 59 s. It took over 100 s before the change to the probes.

**The tests.** `a_transfer_is_not_timed_out_while_one_chunk_is_slow_to_arrive` and `a_transfer_learns_that_its_streams_are_slow_and_sends_little_twice`.
