# Fewer entries and wake-ups

## Problem

A hub at 5,000 vouchers a second kept over three cores busy. One log entry takes about 15 messages and 25 wake-ups over three replicas, and 1.6 ms of CPU, whatever its size.
The profile is flat: no function has 3%, and two thirds of the Raft thread's time is in user space. So only fewer entries or fewer messages can help.

## What we tried

On a 32-core virtual EPYC without AVX-512, with three replicas of 8 cores. **Each row is one run,** of 5 s at 5,000 a second over 100 connections.

| | Cores | Raft | Log | Intake | p50 ms | p99 |
|---|---|---|---|---|---|---|
| `811610ec` | 3.47 | 1.76 | 0.73 | 0.78 | 2.10 | 3.3 |
| With 1 to 4 | 2.81 | 1.33 | 0.58 | 0.72 | 2.74 | 5.1 |
| The same without 1 | 3.24 | 1.57 | 0.70 | 0.80 | 2.48 | 4.6 |
| Without 2 | 2.90 | 1.41 | 0.57 | 0.78 | 2.44 | 3.9 |
| Without 3 | 2.90 | 1.40 | 0.57 | 0.79 | 3.02 | 6.0 |
| With 5 as well | 2.51 | 1.16 | 0.47 | 0.77 | 3.62 | 8.5 |

**1. A gap of 2 ms behind an uncommitted entry,** for 0.5. An entry that follows closely only waits for the other's sync. It saved 0.4 cores here, and about 0.3 at a million a second. Kept.

**2. One forwarded piece for each entry.** After sending a piece, a replica waited for its own next sync. It saved 3%, for 0.3 ms. Dropped.

**3. Digests in a ring.** Each replica sent its digest at once to one peer, and to the other every 4 ms. It saved 3%, and an answer then waits for one particular peer and not for the quicker of two. Dropped.

**4. A beat that follows the work,** up to 2 ms, with batches lent to checkers only once a round had outlasted that. **We expected this to be the large gain under load.**
On `hot-hub.toml` at a million a second, intake and the checkers took 9.5 cores for 9.9, with 6,100 wake-ups a second for 13,100. But p50 was 19.6 ms for 13.2, and the median second's p99 was 42 for 26. Dropped.
Signatures are several times dearer on that machine than with AVX-512, where this may come out otherwise.

**5. Entries 1.2 ms apart even with nothing uncommitted.** The commit notice then travels alone, and tokio's timers are a millisecond coarse. It saved 11%, for 0.9 ms. Dropped for a quiet hub.

[wake-ups.patch](../trials/wake-ups.patch) has 2 to 4, against `a7555c84`.

**Entries in flight now follow the round trip:** one more for each 2 ms of it, within the same bytes as before, since a full link lengthens the round trip too. That was not timed.

## Under a moderate load

Fixed costs weigh most between those two loads. On the same kind of machine, with replicas of 6 cores, at 300,000 a second from 5,000 payers over 100 connections. These are three runs of 6 s each, taking turns:

| | Hubs' µs a receipt | p50 ms | p99 |
|---|---|---|---|
| With 1 | 27.3, 26.4, 26.7 | 5.4, 4.6, 5.0 | 12.0, 8.6, 10.3 |
| And 6 | 24.3, 24.0, 23.5 | 5.5, 5.5, 5.4 | 10.5, 11.3, 10.3 |
| And 7 | 19.7, 20.1, 19.2 | 6.4, 6.6, 5.9 | 12.5, 12.8, 11.5 |

**6. A gap that an entry earns by its size** (`lanes::cadence`). From 8 MB a second, entries are 2 ms apart even with nothing uncommitted, and a quiet hub is not held at all. Kept.
On a machine with a load average of 300 and a stalling disk, three of five runs with it shed vouchers, and none of three without. The neighbours' load changed from run to run, and the runs above show no such thing.

**7. A plain beat of 1 ms,** for 0.5. So the guess behind 4 was right at this load. It also took a seventh off the senders' cost. Kept. It was not timed at 5,000 a second or at a million.

## What is left

The aim of 1.5 cores with a p50 under 3 ms is missed: what we kept should take about 3.0. Intake alone spends 150 µs on a lone voucher, with its two wake-ups, a check and a signature.
Untried: deciding and syncing small entries on the Raft thread, which would save a third of the wake-ups, but lets a slow disk or a long command stop the heartbeats.

Under load, copies are a small part. On a Xeon with AVX-512 at 400,000 a second, all of the Raft threads' `memmove` was 2% of the hubs' CPU, and the log's 0.4%. So we left them.

## The simulation stopped catching one planted bug

After these changes and those to catching up, 600 seeds missed `row-not-saved-out-of-turn`, and so did 24 each of four other stories. A simulated hub's checkpoint is five chunks,
so a row changes during one only if a command arrives just then. We suspect the cadence of entries, and did not confirm it.
The bug is now planted against the escrow's test that pays between all chunks, which catches it every time. The simulation does not reach that code, and would need a state of many chunks.

## Later: one timetable, and a gap at moderate loads

These ran on four shared cores of a busy Xeon with AVX-512. Counts of wake-ups are steady there, and waits are not. [The switches](../trials/copies-and-cadence-switches.patch) gave each row from one build.

**An idle fleet** (`meterline dev`: two hubs, the ledger and four validators) was scheduled 4,046 times a second, and 71% of those were the nine Raft threads. Each had a dozen timers of 50 to 350 ms, all out of step.
They now end on the heartbeats of one clock (`replica::pulse`). Each wait is rounded to the nearest, so no period or timeout changes. An election's last wait stays exact.

| One run of 10 s each | The fleet's wake-ups a second | Each Raft thread's | The fleet's cores |
|---|---|---|---|
| Before | 4,046 | 320 | 0.213 |
| One timetable | 2,705 | 185 | 0.179 |

Most of the rest are messages: heartbeats, polls, probes, digests and their acknowledgements. Fewer of those would slow the finding of faults, so they stay.
We first rounded each wait up to a multiple of its own period, so that polls and probes would leave together. That halves a probe's rest on a narrow link, and was dropped before it ran.

**At 5,000 a second,** each row is one run of 6 s:

| | Cores | Raft | Log | p50 ms |
|---|---|---|---|---|
| An entry earns a gap by 16 KiB, as before | 2.06, 1.91 | 1.07, 0.99 | 0.36, 0.31 | 3.3, 3.7 |
| **By 512 bytes** | 1.57, 1.45, 1.54 | 0.78, 0.70, 0.75 | 0.20, 0.18, 0.21 | 4.8, 3.7, 3.8 |
| And a second gap by 1 KiB | 1.14 | 0.51 | 0.11 | 5.7 |
| By 512, and one stream for each link | 1.38 | 0.60 | 0.21 | 3.9 |
| By 512, and a follower's pieces 2 ms apart | 1.42 | 0.66 | 0.18 | 4.4 |
| By 512, and a beat of 0.5 ms for Raft | 1.51 | 0.71 | 0.19 | 5.2 |

We kept the second row, which saves a quarter. [A quiet machine](fixed-costs.md#the-quiet-hub) gave the same share, 2.03 cores for 2.79, for 0.7 ms. **So the aim of 1.5 is still missed there.**
The third row would about reach it, but every voucher would wait 2 ms more, and callers that wait for each answer would lose up to half of their rate. One stream would not survive a dead path. The last two gain no more than the noise.
The profile of Raft's thread is still flat: no function has 1% of the run.

Heavy entries stay 4 ms apart. Closer ones cost [0.45 of a core](fixed-costs.md#choice) for up to 2.4 ms of the median, and that cost is each entry's and not its bytes'. We did not time that again.
