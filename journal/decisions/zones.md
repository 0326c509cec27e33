# A hub across zones

## Problem

A receipt cost 285 bytes between replicas: 71 for the two thirds that followers forward, and 107 to each follower. Between zones those cost more than the cores do.
The leader's Raft thread, which sends them, was also a hub's fullest thread. And a receipt takes two round trips.

## Leaving out what a follower forwarded

| Option | |
|---|---|
| Name each command by its ticket, and have the follower find it in its lane | A lane forgets a command once it is applied. Every failover puts repeats in the log, so links would break just then. Not built |
| Both ends keep each forwarded piece under a number, and the leader always leaves it out | Built first, and it passed the tests. But with all clients at one follower, that one needs almost nothing of the leader's link. Commits would stay prompt behind a link that is too narrow, while the other follower fell ever further behind. Two tests of such a link had silently lost their point |
| **That, up to twice what the other followers forward** | Kept. A follower that falls behind loses its clients, which ends the saving, and then the leader's link is seen to be too narrow |

The leader finds a piece by comparing bytes, and sends its checksum. So a mistake can cost a link, but cannot make two logs differ.

On a quiet 32-core EPYC without AVX-512, one run each, with no violation and nothing unserved:

| | s | Receipts/s | Measured round trip, ms | p50 ms | p99 | Bytes a receipt |
|---|---|---|---|---|---|---|
| `zones.toml` | 10 | 1,014,749 | 2.2 | 20.0 | 41.4 | 222 |
| The same, whole, at a later build (seed 1664214692) | 40 | 1,019,304 | 2.3 | 19.0 | 37.5 | 220 |
| The same at 0.02, with 2,000 payers | 5 | 20,442 | 30.2 | 67.2 | 75.3 | 275 |

The aim of 230 bytes is met under load. Those of a p99 of 25 ms, and of a median of 55 at 30 ms apart, are missed. That median was 100 before the entries in flight followed the distance.

## The early commit

In a group of three, a follower that has synced an entry which the leader has also synced could count it as committed. An earlier prototype took the median at 30 ms from 69 to 52.
**We did not build it, since it defeats the restart barrier (R7):**

1. Leader L syncs an entry, and sends it to follower F with word of that sync. The message is delayed.
2. L loses its disk, restarts, and polls both peers for its floor. Neither has the entry.
3. The message arrives. F syncs the entry, counts it as committed, and applies it.
4. L and the third replica elect a leader without the entry, which overwrites it.

Today only L counts, and it forgets its count when it restarts. The barrier's model takes a request, its sync and its answer as one step, so it could not find this, and its passing would prove nothing.
This is reasoned, and was not run. A cure would have a restarted leader's polls end its old term at each peer, and the model would need messages in flight.
