# A distant follower was sent one checkpoint after another

State: fixed
Found by: the simulation, once a change had shifted its schedule
Cost: none

**How it showed.** In seed 2 of `distant-amnesia`, a follower 200 ms away installed a checkpoint each second, and never served again.

**The cause.** The leader keeps the log after a checkpoint that it sends, but noted that only once its link was open. If it made the next checkpoint while it dialled, it purged that log.

**The fix.** It notes the checkpoint before it dials.

**The test.** `a_distant_leader_does_not_resign_to_a_follower_that_still_needs_its_log`.
