# Bad half-minutes: the disk under the disk

## Problem

On a calm Zen 5, with nothing stolen, `headline` has stretches of 15 to 40 s in which p50 is 8 to 12 ms, not 4, and every second's p99 is about 20 or more, not 10 to 15.
A run's p99 is mostly decided by whether it holds one. In four runs they came first, so we [had suspected](../decisions/checkpoints.md#fresh-pages-again) two checkpoints left over from loading the pairs.
**That was a wrong guess:** in the next run one came in the middle, and in another it began with a single checkpoint half written.

## The profile

In a bad stretch the generator and the intake threads use *less* processor time, and the disk does half as many writes. So we timed every sync, in an experimental build:

| Nearly all seconds of one run, before and after its 41st | Good | Bad |
|---|---|---|
| A sync of the log, on average; the longest in a second | 0.3 to 0.6 ms; 2 to 6 | 0.7 to 1.3; 8 to 12, and twice 30 to 55 |
| A sync of 2 MiB of a checkpoint | 1.5 | 4.0 to 4.9 |
| A receipt, p50; p99 | 3 to 5; 6 to 15 | 8 to 10; 17 to 22, and twice over 130 |

It happens with no hub at all. A script that writes 2 MiB and syncs takes 0.5 to 1.2 ms for some gigabytes, and then 1.5 to 4.7 for several more. We think that the host has to find memory
for blocks that it has not held lately, as with [our own fresh pages](../decisions/memory.md). Three replicas write 290 MB a second to this one virtual disk, and each one's sync waits behind the others'.

## What we tried

**1. Reusing a checkpoint's file,** as the log reuses its own. We tried it in the script first: overwriting the same 12 GiB was slow in 14 of 48 GiB, and new files in 29 of 48.
That halves it at best, and would keep a second checkpoint on the disk for good. Not built.

**2. Smaller pieces,** so that the log waits less behind one. **3. Slowing the checkpoint down.** The setting changed every 3 s within three runs. Each figure is the p50 of 3 s of a bad stretch, in ms:

| A checkpoint is written | One run | Another, after 20 GiB of other writes |
|---|---|---|
| 2 MiB to a sync, as it is | 9.7; 9.2; 11.3 | 15.8; 18.9; 21.8 |
| The same, but sent to the disk every 256 KiB; every 64 KiB | 8.0; 10.3; 10.8, and 8.3; 9.5; 9.0 | |
| 256 KiB to a sync | 8.6; 8.8; 7.8 | 12.4; 14.4; 13.4 |
| That, at a third of the pace | | 11.5; 10.6; 9.5 |
| That, at a twelfth | | 15.8; 10.0; 10.7 |

No setting brought a bad stretch within 20 ms: with hardly any checkpoint, its seconds still had a p99 of 21 to 115. The logs alone are enough. In good stretches the settings could not be told apart.
The third run had no bad stretch in three minutes, and a p99 of **12.1 ms,** against 23 and 53 for those two. It wrote fewer checkpoints than a real hub must, so it does not count towards the aim.

## Choice

Nothing changed. Small syncs gain a tenth to a third in a bad stretch, partly by writing less. But they would hold a checkpoint to 50 MB a second on a disk whose sync takes 5 ms, and a rebuild waits for that.
And replicas with a disk each, of which a commit needs only two, should not feel one checkpoint at all. **We could not test that** on a fast network.
