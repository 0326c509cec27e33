# Checkpoints must gain on a flood of new pairs

## Problem

`old-hub.toml` [took 35.1 GiB, and 39.5 s to restart](idle-pairs.md#measured). Only 110 of its 200 million pairs had turned idle.
A new pair takes 107 bytes of log and then about 180 of checkpoints, since it is saved as active and again as idle. Checkpoints were paced at 128 MiB/s, and synced whenever they changed layers, which is twice in each 1.2 MB of idle pairs.
Once one is slower than the flood, the next is larger, and nothing bounds the memory or the log to replay.

## The bound

| Option | |
|---|---|
| A prefill that waits for checkpoints | Not built. It hides the fault from the benchmark. |
| Refuse or delay only new pairs | Not built. The intake cannot tell which vouchers make one, no verdict may depend on load, and a pair that wakes costs as much. |
| A limit on active pairs | Not built. A pair stays active until two seals have passed, so receipts would wait for validators, against S4. |
| Slow the leader whenever its log is long | Not built. A long compaction would then slow ordinary traffic, and a follower's slow disk would have no bound. |
| **Urgent checkpoints** | Chosen. |

While over 3 million pairs wait for a checkpoint, it is not paced, and syncs after each 8 MiB. The machine's thread then applies at most one byte of log for each three that it saves, after a head start of 128 MiB.
A replica that is held up like this looks like any slow one: it hands over or stops serving if it is alone in that, and otherwise the fair queue shares out what is left.
No checkpoint syncs at a change of layer any more, and a busy machine tidies in proportion to what it applies. These were measured only together.

Pairs that were paid in the last two epochs are still bounded only by the rate, the lease and `max_pairs`.

## Measured

Each column is one run of `old-hub.toml`, with the same prefill, on 32 cores of an AMD EPYC without AVX-512 and with one disk. None had a violation or left a voucher unserved, and receipted equalled paid.

| | `e71c9a68` | Urgent checkpoints | `0595eafa`: also compact trees |
|---|---|---|---|
| The replica's peak | 35.1 GiB | **20.7 GiB** | **22.3 GiB** |
| Its peak after the restart | | 19.7 GiB | 18.2 GiB |
| Idle pairs at the restart | 110 million | 197.8 million | 197.2 million |
| Reading and indexing | 3.1 and 1.6 s | 1.9 and 1.7 s | 1.6 and 1.4 s |
| It serves after | 39.5 s | 5.6 s | 3.9 s |
| The median second's p99 | | 17.7 ms | 16.2 ms |
| The slowest root, after the restart | 54 s | 34 s | 34 s |

**Both miss the limit of 20 GiB.** The second run had 19.8 GiB at the end of the prefill, so we took the steady state for the main cost, and shrank the trees. **That was only half right.**
The third run reached its peak two thirds through the prefill. Its first waves have 20 to 30 million pairs, so roots came 20 to 36 s apart, and each wave stayed active for two of those epochs.
Its checkpoint of over 4 GB then took 22 to 27 s, at about 190 MB/s, and freed nothing until its end. Checkpoints no longer fell further behind, and took 5 s once the waves had 5 million.

What is left to try is to save the leaving pairs in several smaller checkpoints, and to slow the intake while an epoch is huge and its validators are making progress.
We reckon that a prefill of 5 million pairs in every epoch would stay under 20 GiB, but that would change the benchmark and not the hub.

## Where the memory is

This is reckoned for 200 million pairs, but for the trees, which `sumtree`'s example `epochs` measured.

| | GiB |
|---|---|
| Trees, at 28.3 bytes a leaf | 5.3 |
| Idle pairs' records and entries | 5.2 |
| The accounts' indexes | 2.3 |
| The retry history | 1.7 |
| What a seal copies of the trees | 1.5 |
| Keys' tables | 1.3 |
| Active pairs, the allocator and the rest | 2.4 |

A small program showed two costs of the allocator. A page of history takes 27% more than its size. And small objects, such as the trees', do not reuse a run of 32 MiB that once held larger ones, unless all of it is free.

| Option | |
|---|---|
| Drop the hashes inside each bucket until one of its leaves is replaced | Not built. The first seal after every restart would be slower, at any size. |
| **Keep none of those hashes above 100 million pairs** | Chosen. In three turns of `epochs 8000`, a leaf took 20.4 bytes for 28.3, but a change 5.9 to 6.2 µs for 2.7 to 2.8, and a proof 8 µs for 3. Smaller hubs and validators are as before. |
| Keep the previous root as a list of old totals, and change the trees in place | Not built. It would save the seal's copy at every size, but sealing in idle time needs jobs that can be repeated. |

With 50 million pairs and `headline.toml`'s traffic on 500 connections, a lone replica on a Xeon had 6.8 GiB after the prefill, and 7.2 after 25 s of load. Its folder was in memory, and its history was a quarter full. **So 5 GiB is missed.** `headline.toml` itself was not run.

## A restart

This is one profile of a lone replica with 20 million pairs, on 8 cores of a Xeon, with its folder in memory. It served after 1.7 s.

| | Time | CPU | Most of it |
|---|---|---|---|
| Reading and indexing | 0.42 and 0.35 s | 4.7 s | Idle pairs, which are decoded and checksummed twice, and encoded once |
| Replay | 0.87 s | 0.86 s | A third is cache misses, and decoding is 8% |
| Keys' tables, beside it | | 5.2 s | |
| Trees, beside it and afterwards | 5.8 s | 11.1 s | SHA-256 |

| Attempt | Result |
|---|---|
| The loading threads also checksum and hash the history, so that one thread only links it | Kept. It was not timed alone. |
| Spare log files are removed after the start, but for one | Kept. `rm` took 0.28 s for twelve such files, and a folder may have 24. |
| A decoder of varints with no loop | Reverted. **We guessed wrongly that their lengths were mispredicted.** A record took 26 ns, against 17 with the library's, which is now inlined. |
| Half the log between checkpoints | Not built. It would halve the replay, but by our reckoning checkpoints would always write a third more. |

The replay stays on one thread, so a follower's aim of 4 s needs a shorter log or a parallel escrow.
