# Bugs that the fault checks found

A seed repeats only at the commit where it failed, which is the parent of the fix.

## A checkpoint of nothing, which then stopped every restart

*Simulation, seeds 42 and 49 of the first 100. Fixed by "Save no checkpoint before the members are applied".*

A replica's progress is an index that starts at 0, so "nothing applied" looked like "the founding
entry applied". With a small checkpoint floor, a new replica saved a checkpoint before Raft knew the
members, and could pass it on to a follower. The next start refused the folder: "a different number
of members". The default floor hides it. Now no checkpoint is due until a later entry is applied.

## A kill and then a power cut lost entries that had been vouched for

*Simulation, seed 645, alone among about 1,500. Fixed by "Sync a full segment's tail on restart, if
the next was never begun".*

After a kill, the kernel still shows writes that were never synced, so a restart syncs the log's
last segment before trusting it. But the next segment is made ahead of time. A kill during the sync
that closes a segment left it looking finished, so the empty one after it counted as the last, and
the real tail was never synced. The replica then treated those entries as saved, and a later loss
of power took them. In this seed the replica noticed the hole and declared itself damaged while
another was being repaired, so the hub stopped for an operator. A hub of one could not have started.

Now a segment counts only once it holds its opening mark, which is written after that sync. The
simulation gained an episode for this shape: kill every replica, let them restart, cut the power.
With the fix taken out it fails 1 seed in 200, too rare to guard the fix, so the log has a direct test.
