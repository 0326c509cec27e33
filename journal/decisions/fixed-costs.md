# The costs that do not fall with the load

## Problem

On `market.toml` a receipt cost hubs, relays, validators and ledger 36 to 37 µs at scale 0.75, and 25 at 1.3. The aim at 0.75 was 27, which is two thirds of `2e0b9e42`, with no longer waits.

All figures are from a virtual 32-core EPYC without AVX-512 that ran nothing else. This is `ae9c1c57` at 0.75, between seals:

| | Cores | Times scheduled a second |
|---|---|---|
| Relays | 4.8 | 12,500 |
| Intake and checkers | 3.9 | 10,700 |
| Raft | 1.5 | 7,500 |
| Deciding | 0.7 | 1,800 |
| The log | 0.6 | 8,300 |
| The ledger, while claims come | 1.3 | 11,600 |
| Validators, over whole epochs | 2.1 | |

A thread that wakes and does almost nothing takes 30 µs there, and Raft's takes 90.

## Switches within one run

Experimental builds changed a setting every 4 s. **Each row is one such step,** and neighbouring steps drift by about 0.1 of a core. Waits are the median second's, in ms. A seal (*) adds about 1 ms to p50 and 3 to p99.
[fixed-costs-switches.patch](../trials/fixed-costs-switches.patch) has the first build, against `ae9c1c57`. The host took 2 to 4 cores in the worst seconds of this table's second to fourth rows.

| | Relays | Intake and checkers | Raft and log | p50 | p99 |
|---|---|---|---|---|---|
| Before | 4.84 | 3.88 | 2.10 | 11.5 | 20.7 |
| Relays' rounds 2 ms apart, for 1 * | 4.29 | 3.69 | 1.80 | 13.0 | 22.8 |
| And intake's * | 4.14 | 3.52 | 1.75 | 15.7 | 27.4 |
| And both in step by the clock, with no pacing of the relays' frames * | 4.21 | 3.49 | 1.66 | 14.6 | 25.6 |
| And entries 4 ms apart, for 2 | 4.00 | 3.32 | 1.32 | 13.6 | 22.9 |
| And no batch lent | 3.81 | 3.19 | 1.24 | 13.4 | 21.9 |
| Relays' rounds at 4 ms, intake's at 1 and entries at 3 * | 3.69 | 3.35 | 1.46 | 15.7 | 27.0 |
| Another run: only 12 links for 24, and two intake threads for three | 4.50 | 3.38 | 1.85 | 9.5 | 17.2 |

The second build had rounds of 2 ms, 12 links, entries 4 ms apart, only full batches lent, and pieces that gather.

| | Relays | Intake and checkers | Raft and log | p50 | p99 |
|---|---|---|---|---|---|
| As built, in three steps | 3.71 to 3.90 | 3.10 to 3.24 | 1.20 to 1.28 | 13.2 to 14.0 | 22.4 to 23.7 |
| Pieces do not gather * | 3.70 | 3.07 | 1.26 | 12.9 | 21.6 |
| Replicas' streams acknowledge after 30 ms, for 10 | 3.84 | 3.14 | 1.22 | 13.9 | 23.0 |
| Batches lent from 128, as before * | 3.97 | 3.39 | 1.28 | 16.5 | 28.9 |
| Relays' rounds at 3 ms | 3.61 | 3.07 | 1.22 | 14.7 | 24.7 |
| And intake's * | 3.58 | 3.00 | 1.19 | 16.6 | 26.5 |
| Intake's rounds at 1 ms, as before | 3.93 | 3.25 | 1.29 | 11.3 | 19.8 |
| Entries 2 ms apart, as before | 3.87 | 3.17 | 1.69 | 11.3 | 20.0 |

## Choice

| Change | Cores saved by itself | Added to p50 | |
|---|---|---|---|
| Relays' rounds at 2 ms | 0.5 | Under 1 ms | Kept |
| Heavy entries 4 ms apart | 0.45 | 0 to 2.4 ms | Kept |
| Only full batches are lent | 0.15 to 0.25 | Less than nothing | Kept. Any other batch has emptied its desk, so its thread would only wait |
| 12 links to a hub | Up to 0.3 at the relays. Not timed apart from the intake threads | Less than nothing | Kept. The threads stay, since direct connections need them |
| The ledger's batches gather for 20 ms | 0.2 | None, but up to 20 ms for a transaction | Kept |
| A round's gap is ten times its work, up to the beat | None at 5,000 a second or more | None | Kept, so that a quiet relay does not pay for the longer beat. That was not timed |
| Intake's rounds at 2 ms | 0.25 | 2.4 ms | Dropped |
| Rounds in step by the clock | None | 1 ms less | Dropped. It needs one clock |
| Pieces gather while they would only wait at the leader | Under 0.05 | Up to 1 ms | Dropped: [fixed-costs-gather.patch](../trials/fixed-costs-gather.patch), against `bbe493a4` |
| Later acknowledgements | Under 0.05 | None | Dropped |

**We had expected 0.2 of a core from each of the last two,** by counting wake-ups. We had also expected rounds in step to allow four times fewer of them at the same waits.

## What is left

At scale 0.8 a receipt [now takes 30 to 32 µs](../measurements/speed-against-2e0b9e42.md#three-turns), and the aim is missed. The second build held 1.35 for 15 s, with a p99 of 44 ms at 23.3 µs.

**The guess that all of the excess was fixed cost for each round was half wrong.** With rounds of 4 ms a relay still takes 17 µs for an exchange, and small providers make one for nearly every voucher.
On a Xeon the kernel has 42% of that, cold AES keys about 10%, and no function has over 5%. Validators check each changed pair once in an epoch, and most pairs change at either scale.
Both fall for each receipt as the load rises, but no cadence can touch them. The settings that we dropped would save 0.7 cores more, and add 4 to 7 ms to p99.

## The quiet hub

At 5,000 a second, in steps of 3 s:

| | Cores | Times scheduled a second | p50 | p99 |
|---|---|---|---|---|
| As it is | 2.79 | 44,000 | 2.6 | 6.3 |
| An entry of four vouchers earns a whole gap of 2 ms | 2.03 | 30,000 | 3.3 | 8.3 |
| And intake's rounds at 2 ms | 1.88 | 27,000 | 4.9 | 13.1 |

Neither reaches 1.5 cores, and both lose the median of 3 ms, so nothing changed. The log and the deciding are a quarter of it, so doing their work on Raft's thread could not be enough either.

## The hottest hub

Two runs of `hot-hub.toml` at 1.6 million a second had p99 of 2,775 and 885 ms, at 11.6 and 11.4 µs in the hub. Settings changed within both. They show two causes of [the waits that rise](hub-cpu.md#the-hottest-hub).

- **Memory that the virtual machine has never touched.** In the first run's bad seconds the log's threads took 1.3 cores for 0.45, and the thread that touches memory ahead took up to 1.6. Before the second run, 48 GiB had been written and freed, and neither happened.
- **Seals.** In the second run, p99 was 45 to 55 ms until the first seal. Each seal then began a backlog, which ended when the validators' five cores fell idle. The busiest deciding thread ran 87% of the time, and waited for a core for up to 15%.

A niceness of 5 for the checkers, or for intake too, did not shorten that wait by more than a third. On a Xeon, the deciding thread spends about half of its time on fetching and changing rows,
and an eighth on encoding checkpoints. Moving the latter to another thread is untried.
