# A large seal, and the memory that it took from under the escrow

## Problem

`all-leaves` missed its p99 of 20 ms during the seal, with 41. It missed before the seal too, so **we guessed that the cause was `headline`'s, and did not look.**
We then profiled a whole run, and cut it into seconds. That is the Zen 5, with 500,000 vouchers a second.
The run had a p99 of 51 ms, and 99 during the seal, with 1.8 cores stolen.

| | p99 ms | Cores for the sealers | Of the escrow's thread, clearing fresh pages |
|---|---|---|---|
| A second before the seal, with nothing stolen | 20 to 23 | | under 1% |
| **The seal's first second,** with nothing stolen | **127** | 6.0 | **45%** |
| Its next, with nothing stolen | 55 | 6.0 | 2%, over this and the next three |
| Its last four, with 2.5 to 4.8 cores stolen | 62 to 82 | 6.0 | |

So there were two causes. The sealer began by sorting every change into a list for its provider, over 500 MB at once. That took all of the memory
that is [touched ahead](memory.md), so the escrow met fresh pages itself. And the load has nearly one voucher to a frame, which fills the generator
and the intake threads with socket calls, seal or no seal: 47% and 45% of their time is in the kernel.

## What we tried

**1. Waves.** The sealer sorts out two million changes at a time, and reads the list of changes once for each wave. On the Zen 3, with about 30 million new
leaves (`all-leaves` with an epoch of 60 s), at `fa016c1`, the two builds taking turns:

| | p99 during the seal, ms | In its first second | p99 of the whole run | The longest wait | Seal to root, s |
|---|---|---|---|---|---|
| All at once | 100; 38; 35 | 130; 57; 38 | 39; 98; 30 | 194; 289; 139 | 5.2; 4.4; 4.4 |
| **In waves** | **23.2; 23.6; 24.7** | 24; 21; 24 | 19.9; 20.6; 20.6 | 41; 58; 56 | 4.7; 4.6; 4.7 |

The host took at most 0.5 of a core. Peak memory did not fall, which we had expected: the trees reuse what the lists free. Without waves all three runs
also had a bad spell some seconds after the root, and with them none did. We did not trace that. At 11 million changes, one seal of each kind could not be told apart.

Lists of 4-byte places, in place of 16-byte changes, would only have moved the limit, so we did not build them.

**2. Sealing in idle time only** (`SCHED_IDLE`), which had helped with the benchmark's ledger. In one seal, the only second with little stolen had 25 ms, where those of the other seals had 12 to 35. The sealers
got 3.7 cores for 6.0, which would put 50 million leaves near the limit of 15 s, and a busy hub's root past it. Not kept.

**3. A longer beat,** of 1 ms on both sides, to make fewer and larger rounds: 21.2 ms against 20.6 between seals. Not kept.

**4. [Frames spaced sooner](../measurements/tail.md#a-third-look-second-by-second):** 14.0 ms against 17.7 between seals on the Zen 3, and 19.5 against 20.6 on the Zen 5. Kept.

The whole workload has had one run since, on the Zen 3 with 4.1 cores stolen. Its root, of 50.0 million leaves, was in a block after 12.1 s. The p99 was 73 ms during the seal, and 74 over the run.

## A mistake in our figures

We had reported "40.4 million new leaves". That was the size of the run's *last* root. The generator drew its pairs at random, so the seal that we timed held about 33 million,
by arithmetic. The workload means all 50 million to be paid in the first epoch, so thousands of pairs of one rate are now paid in turn.
