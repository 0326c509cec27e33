# The log: our own segment files

## Problem

The plan was raft-engine. But it opens its own files, so neither a simulation nor a test of power loss could get under it; it
panics on a failed sync; and in earlier measurements it once showed a p99 of 115 ms at 100 KB entries, where a plain reused file
showed 2 to 4. What Raft needs from a log is small enough to write.

## Choices

**One stream of records, never overwritten.** Entries, votes, truncations and purges are all appended, and later records overrule
earlier ones. Raft demands that votes and entries reach the disk in order; with one file and one thread they cannot do otherwise.
Each segment begins by repeating the vote, so older ones can go.

**A mark after every sync tells damage from a torn tail.** Most logs cut at the first bad checksum, which turns one flipped bit into
silent loss. The alternatives we weighed:

- Keep each entry's id a second time, elsewhere (Protocol-Aware Recovery, TigerBeetle). Two writes for each commit.
- Put the synced offset in each record. The last group, which was acknowledged, has no later record to vouch for it.
- After each sync, append 17 bytes that say so, and sync them with the next group or after an idle second.

We took the third. A bad record with a mark anywhere after it is damage; without one it was never acknowledged. One gap is left:
power lost within a second of the last commit, *and* that very commit damaged, reads as a torn tail. In a group of three or five
the restart gate covers it. (A group of one [now syncs the mark too](../bugs/replicas/k21-last-commit-of-one.md).) A test flips a bit in every byte of a log and demands either all entries or a report of damage.

**A damaged log is cut, not patched.** Fetching just the bad entry from a peer would save some copying. But a log cut at the damage
is only an old disk, and the gate must make those safe anyway.

**Files are reused.** In earlier measurements a 64 KB sync took 0.52 ms on a growing file and 0.27 ms on a reused one. Checksums are
salted from the file's name, so renaming a file empties it. Another thread does the renaming and keeps the next segment ready; if it
is late, the current one just grows. Nothing is written in advance, so an idle replica's log is a few KiB, and the log is a growing file
until its first purge. Writes are padded to whole blocks, so that the kernel never reads an old block in order to change it.

**After a failed sync the replica exits**, and at the next start rewrites its unmarked tail before trusting it. Linux may drop the
write and go on showing the bytes.

## Measured

A throw-away driver: three processes sharing one virtual disk with other work, 18 lanes, 100 MB/s, an almost empty machine, timed from
proposal to output. Before entries were spaced (see [lanes.md](lanes.md)), in four runs of 5 to 10 s with one to three entries in flight,
p50 was 1.2 to 2.3 ms. p99 was 3 to 15 ms in three of them and 110 ms in the fourth, whose cause we did not find. The writer took
0.3 cores. At 200 commands a second, p50 was 1.0 ms on the leader and 1.2 to 1.3 on followers. Writing segments in advance has not been tried.
Under `headline`, a sync took 0.4 to 0.7 ms while the log grew, and 0.3 to 0.45 in a reused file.

## Wrong guesses

The index of entries was an array. A quiet hub with a large state keeps over a million entries between checkpoints, and the array
would have doubled under the log's lock. It is a B-tree, and each entry counts as 4 KiB towards the next checkpoint, which bounds it.
