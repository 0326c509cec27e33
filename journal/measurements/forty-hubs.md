# Forty hubs: the slowest machine decides

The second visit to [separate machines](separate-machines.md), now with an archive in S3. The figures of the whole fleet are in
[earlier-figures.md](earlier-figures.md#the-fleet), and all 47 runs that gave a report are in
[all-runs-with-archive.json](../../docs/results/separate-machines/all-runs-with-archive.json). A trial was its commit with a small patch.
Five more gave none, all through our script: it stopped a fleet before its claims were in, or started one before the last had let go of its port.

## Getting there

The first try had asked for 245 machines at once, and got none. This time we used two generators a hub instead of three (one is too few: it served
409,000 a second), started 65 machines, and added 70 twice. Starting them cost about as much as the run.

We expected trouble from what only 40 hubs have: 3 million accounts in the genesis, claims of 40 rows, and a merge of everything.
So we first ran that much on six machines, with single replicas and a fiftieth of the rate. It all worked, and again at full size: each
machine planned the fleet in about 30 s, the ledger's busiest replica used half a core, and the last 40,000 claims took 14 s, which is the ledger's own limit.

**What did appear was the worst machine of many.** The host took from 0 to 3 of each machine's 8 cores. Three hubs shed 93% of what was
unserved, and the leader of each had lost 1.6 to 2.2 cores. In each, a follower's machine stood nearly idle; in the one whose log we read, that follower had fallen behind and stopped
serving. We think that the leader's tunnel was full. Other hubs lost as much on some machine and served everything, so stolen cores are not the whole story.
Such a leader still sends heartbeats, so it is not replaced. **Stepping aside when slow is not built:** a leader would have to know that another would do better. ([Later](../decisions/starved-leader.md) it was.)

## A connection's window

In a rehearsal on 4 hubs a new leader stood within 0.4 s, and yet the outage was 11.8 s. An outage lasts until 99% of vouchers are served within a second,
and the busiest provider alone is several percent. By our reckoning it sends over 20,000 a second, and a window of 4,096 at a wait of 150 ms passes 27,000. So its backlog hardly drains.

| The leader is killed at 510,000 a second | Outage, s |
|---|---|
| Window of 4,096 | 0.7, 0.7, 3.6, 4.1, 11.8, 12.9, and three that never ended |
| 16,384 | 0.8, 1.0, 1.3, 1.5, 2.3, 3.1, 12.3 |

These are different machines and commits, and two of the three endless ones had other settings on trial, so it is evidence and no proof. Without a fault the window
made no clear difference: p99 of 77 against 128 ms at a million a second, and 130 against 76 at 1.3 million.
A flood gets the same window, which we have not measured. So it became a setting, `tuning.window`, and the default stays.

## A replica's return

It had cost 8.9 s. With catching up paced (`3d3c076`), the return cost nothing in 7 runs of 12, and 12.7 s in one. In the run of 40 waits had not
recovered by the end, and in the other three the hub had never got over the kill. And the replica
often did not serve again within 30 s, since the pace could sink below the log's own rate. With that put right (`b88d554`), three returns cost 0.0 s, and the
replica served after 14, 20 and 34 s. After a power cut on all three they served 3.6 s after their restart, where it had been 10; the backlog then took until
23 s after the cut, with the small window.

## Fewer packets

A link holds small frames back when answers are late. At 500,000 a second over 8,000 connections:

| Its allowance | Packets a second out of a generator | p50 ms | p99 |
|---|---|---|---|
| 25 ms | 171,000; 170,000 | 36; 32 | 151; 129 |
| **12** | 163,000 | 28 | 73 |
| 8 | 149,000; 127,000 | 29; 35 | 64; 92 |
| 4 | 142,000 | 29 | 64 |

Most of the gain is there at 12, and less would also hold frames back on a good network.

## Spacing entries

Between distant replicas, entries left in a bunch. Now each waits for its share of the last commit's time. With replicas 40 ms apart, and clients 20:

| | p50 ms | p99 |
|---|---|---|
| Quiet, in a bunch; spaced | 143; 117 | 255; 238 |
| At 500,000 a second, in a bunch; spaced | 262; 167 | 9,495; 4,952 |
| Spaced, with a window of 16,384 | 211 | 9,200 |
| Spaced, with `entries_in_flight = 32` | 136 | 4,157 |

Between near replicas it was within the noise (p99 95 against 129 and 151; 92 against 64), so it was kept. We had guessed that the window caused the
tail of seconds, and it does not. That tail was [explained later](../decisions/after-a-failover.md#two-windows).

## 40,000 connections

Two survivors with 20,000 descriptors each cannot hold 40,000 connections, whatever the cap. We thought of closing the longest idle to admit another, and did not build it:
at 12 vouchers a second none is idle, and each would come straight back with a handshake. What was wrong is that the cap was 17,000 whatever the limit,
too few for a large one, and for a small one enough to take the log's descriptors. Now it follows the limit, and the unit asks for 65,536.
Within 20,000 the answer is five replicas: at 100,000 a second, killing their leader left nobody out, and the longest wait was 1.3 s.

## What carrying out the guide found

- **The container could not open an S3 archive:** its base has no certificates.
- **The unit had no place for the archive's credentials,** and forbade writing to a shared folder.
- **A payer could not leave a frozen hub by the command line.** The ledger allows a new account, but `deposit` first asked the dead hub about the old one.
- **The benchmark reported unpaid claims in three runs** (`128deb3`), each time a whole block's worth. Claimants had been given connections of their own, and the ledger was read back
  on another, which could be a block behind. In two of them the balances, read a moment later, were right. It now waits for the claimants' last block, and none of the 24 later runs has had a violation. The last 15 of them were at commits that hold the fix.
