# A distant follower that was taken for slow got one checkpoint after another

State: fixed
Found by: the simulation
Cost: a follower that really is slow receives at least one entry between two checkpoints

**How it showed.** In seed 0 of `distant-amnesia`, a follower 200 ms away installed a checkpoint each second, and did not serve again.

**The cause.** The [rule for slow followers](slow-follower-falls-behind.md) purges the log that such a follower lacks, and it overrode the rule that keeps the log after a checkpoint that was sent. A follower that waits for checkpoints gets next to no entries, so it measured about 100 bytes a second, and went on counting as slow.

**The fix.** A follower that was sent a checkpoint counts as too slow for the log only once it has an entry after that checkpoint.

**Tried.** Leaving the time in which a follower stands still out of its speed. The speeds stayed as low, and the seed still failed.

**The test.** `a_distant_leader_does_not_resign_to_a_follower_that_still_needs_its_log`.
