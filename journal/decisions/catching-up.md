# Catching up from the layers that changed

## Problem

A follower that was a minute behind at 520,000 vouchers a second had to store and apply 3.1 GB of log. [If the leader died meanwhile](../bugs/replicas/x2-leader-dies-while-a-follower-is-behind.md), there was no receipt for 23 s, and the outage was 42 s.
A restarted follower served after 14 to 20 s, of which reading its state was 5. In a trial on the escrow alone, that log took 16.8 s to apply, and the 0.41 GB of layers written in the same minute took 2.2 s.

The aims were no wait over 5 s in `lagging-follower`, a restart in 4 s beyond reading the state, a rebuild of 50 million pairs in 30 s, and no wait over 10 s in `recovery`. **Only the rebuild's is met.**

## What to send

| Option | |
|---|---|
| The log, applied on several threads | 9.4 s on two, in a trial. The follower must still sync all of it, and the digest would change. |
| The changed rows, from the leader's memory | Not built. No log would follow them. But when the leader has just died, its successor's newest results may have no majority, and [must not be passed on](../bugs/replicas/r6-wrong-state-passed-on.md). |
| The same layers on every replica, so that a follower fetches the files that it lacks | Not built. All would checkpoint at once, and they take turns so that a majority has a quiet disk. |
| The leader's newest layers, applied in memory and then saved by the follower | Not built. It needs no new format, but the acknowledgement would wait for one more pass over the same bytes. |
| **The leader's newest layers, listed on top of the follower's own** | Chosen. They are durable as they arrive, and one rename puts them into effect. |

Such a *delta* changes rows as commands do. So the follower's next checkpoint is an ordinary increment on its own layers, and drops the delta. A start before then restores the base and applies the delta by the same code.
A row keeps its values at the last two seals, so a delta also yields the seals that were missed, and the trees rehash only those leaves.

The manifest now says at which entry each layer was written, and has the digest. That is format 14. Every layer of a manifest of 13 counts as written by its checkpoint, so the first transfer after an upgrade may be whole.

## When to send it

Raft sends a checkpoint only if the log no longer reaches the follower. So replicas keep the log for a peer only while it is smaller than the layers that would replace it. That also spares a start the scan of up to 9 GB, and what is left is scanned beside the restore.
The log after the leader's checkpoint must still be applied, so replicas checkpoint three times as often while a peer does not serve. A follower acknowledges a checkpoint before it has applied it, so that this log arrives meanwhile.

**We guessed that this would also end the chase after a restart or a rebuild. It did not.** Such a follower soon has the whole log, so Raft sees nothing wrong. It then applied that log for 20 s after a restart, and for 14 s after a rebuild.
So the leader also sends its layers to a follower that is only behind in applying, and that follower's machine skips the entries which Raft has queued for it.
We considered letting a follower fetch from any peer, which would outlast an election. But only the leader's throttle sees late commits, and only the leader is sure to have the group's history.

The throttle's cap rose from 256 MiB/s to 1 GiB/s. Its floor stayed, for narrow networks, and it now gains a sixteenth of its pace at each heartbeat.

## Why indexes are not enough

A delta replaces the digest, and only some of the state. So it would hide a wrong result that the follower had computed just before it was cut off (R8). It would also join two histories, if the group had gone on without some of its data and used the same indexes again.
A whole checkpoint had neither problem. So the follower asks for the leader's digests, and builds only on a checkpoint, or a state in memory, that has the same one. The price is a whole transfer if the leader has restarted since then.

## Restoring

Each of eight threads used to read every pair, to index its share of the accounts. Now each reads a range once and sorts it into bins by account, and the history is indexed beside them. The bins take 12 bytes a pair for a moment.

## Measured

Each figure is of one run with 50 million pairs and 520,000 vouchers a second, on 32 cores of an AMD EPYC without AVX-512, with one disk for all nodes. The first column is of earlier runs, on machines that may have been faster.
The third also has a faster escrow, roots computed in idle time, and a retry horizon of 52 million in place of 17. **So it does not show what skipping gains by itself.** Receipted equalled paid in every run that ended.

| | `2e0b9e42` | `14c62d39`: deltas | `40b12214`: also skipping and the bins |
|---|---|---|---|
| `lagging-follower`: the longest wait | 23 s with no receipt | 6.2 s | 8.0 s |
| Its outage | 42 s | 8.8 s | 10.9 s |
| Its delta, and the times to receive and apply it | | 1.00 GB, 1.4 s, 1.4 s | 1.17 GB, 1.8 s, 3.0 s |
| The killed leader, back after 30 s, serves after | | 12.8 s | 13.1 s |
| `recovery`: a killed follower serves after | 14 to 20 s | 26.5 s | 11.6 s |
| Of which reading and indexing | | 2.5 and 3.3 s | 2.3 and 1.1 s |
| After the power cut, the last serves after | 15.5 s | 14.8 s | 11.8 s |
| Of which reading and indexing | | 6.3 and 3.1 s | 5.1 and 1.9 s |
| Vouchers unserved | Up to 3.7 million | 3.4 million | 0.58 million |
| A wiped follower serves after | | 31 s, by its log; our time limit cut the report off | 22.0 s |

`lagging-follower` had no violation in either run. `recovery` broke the 10 s in both. During the second rebuild, no second had a p99 over 109 ms.

## What is left

- **The delta was 1 GB, where the trial's was 0.41.** We think that one layer also held the last of the resident pairs, which the follower had. A minute of history is 0.56 GB with the longer horizon. Whole layers are sent, even if little of them is new.
- **Applying took 1.4 to 6.8 s a gigabyte.** It was slowest just after a restore, and slower with the longer horizon. We suspect the first touch of new pages of history on the machine's thread, and have no profile. The decoding threads [now build those pages](backlog-after-a-blackout.md#what-else-was-tried).
- The surviving replica sent its clients away after 3 s without progress, so they had to connect again.
- **The restarted follower in `recovery` was sent no delta,** and replayed for 7.5 s. Presumably the leader's layers were no smaller than the log up to its checkpoint.
- After a power cut no replica is far ahead, so layers do not help. Three replicas read 14 GB from one disk, and the backlog was then served at no more than twice the load. That needs a smaller state to read, or a faster hub.
- Indexing once took 3.0 s even with the bins, in `lagging-follower`. We do not know why.
- While the rebuilt follower applied a delta, it lost sight of its leader four times for 0.3 s. No election followed, and we did not find the cause.

## What went wrong in testing

- Simulated machines apply in no time, so 200 seeds skipped a backlog only four times. The story `catch-up` stalls a follower's machine: 40 seeds apply about 260 deltas, start from 45, and skip 25 backlogs.
- No seed of 600 caught a machine that saves a checkpoint of an entry which it has skipped past. A unit test does.
- Our first tests of a wrong result and of a lost history never reached a delta, because the two peers outvoted the follower first. They now keep one peer down.
