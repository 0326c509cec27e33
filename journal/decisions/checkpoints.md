# Checkpoints: whole, paced and taken in turns

## Problem

The log grows by 50 to 200 MB a second and must be purged, and the state may be 6 GB. In earlier measurements, writing 2 GB beside
the log with one sync at the end pushed commit p99 to a second. Paced, with a sync every 8 MiB, it was 4 ms.

## Choices

**Whole, not incremental.** Increments write less when few pairs change, but need merging, and a rebuild needs a whole one anyway.
A checkpoint is due only when the log has outgrown the last, so checkpoints at most double what is written, and a restart replays
about as many bytes as it restores.

**The disk pulls; the machine never waits.** The machine's thread makes a chunk only when there is room in a queue of four, between
commands. Another thread writes them at a set pace and syncs every 2 MiB. The old file is then shrunk 32 MiB at a time, since
freeing gigabytes at once holds up the file system's journal.

**Replicas take turns.** A commit needs only two of three disks, so one busy disk is not felt. Different thresholds alone would
drift into step now and then. So a replica also waits while a peer reports one under way, but not past twice its threshold.

**A checkpoint is read twice at start**, once to check it and once to restore it. One pass looked enough, until we saw that a
machine that has begun restoring has forgotten its genesis. If the file then proved damaged, replaying the log from the first entry
would start from the wrong state.

**A received checkpoint goes through the same writer** before Raft hears of it, so it is paced and never in memory. It holds only
committed state, so it is safe on disk even if Raft then refuses its sender.

**The leader keeps log for those who need it**, up to twice the checkpoint interval. Otherwise a follower could finish receiving one
checkpoint just as the log after it was purged, for ever. Keeping back to the previous checkpoint on every replica would be simpler,
and would cost another 6 GB on each at all times.

**It is kept out of the page cache.** See [below](#fresh-pages-again).

## Fresh pages, again

On the Zen 5 we had [cleared checkpoints of blame](../measurements/tail.md#the-profile). On the Zen 3, `headline` cut into seconds said otherwise. With 50 million pairs, some replica is writing one nine
tenths of the time. Each cost 0.55 of a core, three quarters of it in copying into the page cache: on a virtual machine, the first touch of a page is [slow](memory.md).
In the six seconds with none under way, p50 was 5 to 6 ms and p99 12 to 26. In the first 35 s, when by their cost two were, p99 was 22 to 191, and some syncs of the log took 40 to 80 ms.

Now the writer tells the kernel, after each sync, that those pages can go, so the same few serve again. In one run of two minutes, changing every 2 s:

| | The writers' cores | p50 ms, in the median second | p99 |
|---|---|---|---|
| As it was | 0.5, and up to 2.0 | 10.7 | 27.8 |
| Pages let go | 0.2, and up to 0.8 | 11.4 | 29.2 |
| And a sync every 512 KiB, for 2 MiB | 0.2 | 8.6 | 26.0 |
| No writing at all | 0 | 9.4 | 26.0 |

So the processor time is saved, and **the waits cannot be told apart,** even from no checkpoint at all. The run as a whole had a p99 of 28.5 ms,
where the five runs of a minute before it on that machine had 67 to 173, **and we hoped that this was why. It was not:** the next calm run had 77, with pages let go throughout. All five of its bad seconds
were among the first 21, like the worst of the profiled run's. There, the writers used twice the usual processor time for the first 35 s, so we suspect two checkpoints at once, left over from loading 50 million pairs, on the one disk.
[It was the disk itself.](../measurements/cold-disk.md)

We kept it for the processor time. The price is that a restart reads its checkpoint from the disk, which we have not timed.

## Measured

A throw-away driver: three processes on one disk, 60 MB/s, a state of 600 MiB, on a busy machine. One follower was killed, wiped and restarted under load.
It was serving again after 5.3 s. The longest wait on the other two, over 32 s that held this and their own checkpoints, was 76 ms.
[earlier-figures.md](../measurements/earlier-figures.md#recovery) has 50 million pairs.

## Later

Checkpoints are no longer whole, and a start reads them once: see [checkpoint-layers.md](checkpoint-layers.md).
