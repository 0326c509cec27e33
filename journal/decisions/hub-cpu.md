# Where a hub's CPU goes

## Problem

The hub's waits had shortened, but a receipt still cost it 13.5 to 14.5 µs on an EPYC without AVX-512. At 1.26 million a second the leader's Raft thread was 88% busy, and the deciding thread 76%.

This is a profile of `f5d84e2c`, with three replicas of 4 cores at 630,000 a second, on a busy virtual Xeon with AVX-512:

| Share of the hubs' CPU | |
|---|---|
| 33% | Checking signatures |
| 25% | The rest of intake: the kernel 5, the receipts' tree 2.3, providers' keys and rules 1.8, copies 1.6, signing 1.5 |
| 17% | Raft: the kernel 5, copies 2, encryption 0.8, and nothing else over 0.3 |
| 13% | Deciding, of which checkpoints of the retry history 2.8, and counting rates 0.9 |
| 5% | The log |

## What changed

| Change | By itself |
|---|---|
| [A follower is not sent what it forwarded](zones.md) | See below |
| Batches that return from the log together share one signature | See below |
| [The verifier picks each addend once](signature-verifier.md#fewer-instructions-around-the-arithmetic-and-karatsuba) | 7% of a check with IFMA, and 2 to 4% with AVX2 |
| A large frame is copied once on its way into the streams, and not twice | Not timed alone |
| Varints are written without a branch for each byte | Not timed alone |
| Counts of served vouchers share no cache line with what intake reads | Not timed alone |
| A connection remembers whose keys it has proved, and signers are prefetched | Not timed alone |

## Switches within one run

On a quiet 32-core EPYC without AVX-512, an experimental build changed one setting every 10 s of `market.toml` at 0.75 (382,559 a second, seed 501031019). Figures are cores, and the median second's waits in ms.
The rows are in order. The first and the last 10 s are left out, since they held the start and the generators' end.

| | Hubs | Intake and checkers | Raft; the leader's | Relays | p50 | p99 |
|---|---|---|---|---|---|---|
| Intake's beat at 2 ms, for 1 | 6.17 | 3.29 | 1.23; 0.51 | 6.04 | 12.9 | 22 |
| Entries 4 ms apart, for 2 | 6.09 | 3.42 | 1.16; 0.47 | 6.10 | 12.5 | 22 |
| A beat of 0.5 ms for Raft | 6.30 | 3.45 | 1.16; 0.46 | 6.20 | 12.5 | 22 |
| A signature for each batch | 6.45 | 3.58 | 1.33; 0.54 | 6.34 | 11.3 | 22 |
| **As it is** | 6.44 | 3.51 | 1.31; 0.53 | 6.25 | 11.2 | 22 |
| Followers are sent everything | 6.41 | 3.44 | 1.36; 0.56 | 6.17 | 10.2 | 19 |
| No batch is lent | 6.21 | 3.40 | 1.32; 0.54 | 6.15 | 10.4 | 20 |
| The first three together | 5.26 | 3.08 | 0.91; 0.36 | 5.71 | 14.8 | 24 |
| **As it is** | 6.26 | 3.43 | 1.31; 0.53 | 6.12 | 10.2 | 21 |
| Intake's beat at 2 ms | 5.98 | 3.22 | 1.22; 0.51 | 5.86 | 12.6 | 22 |

Sharing signatures saves at most 2 to 4% of intake, which is within the drift of the run. Leaving out forwarded commands saves 4% of Raft at this rate.
The three slower cadences together save a sixth of the hubs' CPU and 8% of the relays', but add 4 ms to the median. The p99 is already over its aim of 20 ms, so they were not taken.

## The hottest hub

One run of `hot-hub.toml` at 0.75 for 70 s, on that machine (seed 2329551181): 1,532,026 a second at 11.5 µs in the hubs, with no violation and nothing unserved. **Its p99 was 1,275 ms, so that scale did not hold.**

| Each 10 s | Hubs | Intake and checkers | The leader's Raft | The busiest deciding thread | p50 | p99 |
|---|---|---|---|---|---|---|
| As it is | 17.8 | 12.6 | 0.71 | 0.72 | 26 | 137 |
| As it is | 18.0 | 12.2 | 0.68 | 0.72 | 22 | 80 |
| A beat of 0.5 ms for Raft | 18.0 | 12.4 | 0.64 | 0.73 | 27 | 67 |
| Entries 4 ms apart | 17.1 | 12.3 | 0.61 | 0.69 | 64 | 173 |
| As it is | 17.2 | 12.1 | 0.60 | 0.73 | 81 | 1,778 |
| Large tables for 32,768 keys, which were still being built | 18.2 | 11.9 | 0.65 | 0.70 | 53 | 1,352 |
| Followers are sent everything; the largest payer runs dry | 16.4 | 11.9 | 0.66 | 0.67 | 87 | 416 |

Against [an earlier run at 0.62](../measurements/speed-against-2e0b9e42.md#hot-hubtoml) on another machine of that kind, a receipt takes the leader's Raft thread 0.45 µs for 0.70, and the deciding thread 0.47 for 0.60.

We do not know why the waits rose after 30 s. Neither of those threads was full, and the hubs used less CPU then, as in [a slow stretch of the disk](../measurements/cold-disk.md). Three logs were writing 490 MB a second to one disk.
But the retry history also reached its horizon at that time, and the longer gap may have begun a backlog. [Later runs](fixed-costs.md#the-hottest-hub) point to fresh memory and to seals.

## The idle hub

At 5,000 a second `f5d84e2c` took 2.9 cores on the Xeon: Raft 1.42, intake 0.63, the log 0.62 and deciding 0.27. No function has over 2.4%.
Of the whole, Tokio's channels, tasks and timers on Raft's thread are about 15%, openraft 4% and the allocator 3%. Nothing here was aimed at that; [wake-ups.md](wake-ups.md) has the attempts.
