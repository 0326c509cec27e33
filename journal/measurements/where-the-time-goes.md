# Where the time goes

The main job is a voucher in and a durable receipt out. This is one hub at full size, with every tier on one machine of 32 virtual cores. So "machines" are processes here, and the network is loopback. No cluster was borrowed: one machine is still short of its limit, and separate ones would be asked the same question again after the data path has changed.

## Method

`meterline bench` played `market.toml` at scale 1.4 and `hot-hub.toml` at 0.7, for 30 s each, in three turns with 8765dfb2. [A sampler](where-time-goes.py) read every thread's time on a core, in the kernel and in a core's queue, over the last 25 s. It also looked at the logs' threads 100 times a second, and read the hub's own histogram of waits. The machine was an EPYC with AVX2 and no AVX-512.

In the first turn the host took 1.4 to 4.4 cores away, and three of its four runs left vouchers unserved, two of them 8765dfb2's. The table has the other two turns, where it took at most 0.3. No run had a violation.

## Before the work on speed

This is 9ac2dccc. 8765dfb2 was within 3% of it in every tier's CPU, and its p99 was 111 and 116 ms on `market`, and 56 and 126 on `hot-hub`.

| | `market`, 713,000 a second from 40,000 senders | `hot-hub`, 1,428,000 a second from 200 | The limit |
|---|---|---|---|
| **A request,** typical | 23, 28 ms | 19, 17 ms | About 3 ms |
| The slowest 1% | 60, 90 | 59, 87 | |
| The last | 177, 234 | 106, 181 | |
| Its phase inside the hub, from batch to signed: half are done by | 15, 20 ms | 20, 20 ms | |
| 90% | 30, 30 | 50, 30 | |
| 99% | 50, 50 | 100, 100 | |
| The slowest root, from seal to block | 5.8, 8.2 s | 7.6, 8.6 s | 2 s, a block |
| **µs of CPU a receipt:** hub | 11.7 | 11.8 | 2.8 with IFMA, about 5.5 with AVX2 |
| Relays | 8.0 | | 2.8 |
| Validators | 3.1 | 3.1 | |
| Senders | 13.6 | 3.0 | 4; 1 |
| **Cores computing;** in the kernel, which is mostly sending; queued for a core: hub | 7.3; 1.0; 5.2 to 6.3 | 15.1; 1.9; 3.1 | |
| Relays | 2.7; 3.0; 2.3 | | |
| Validators, at idle priority | 2.1; 0.2; 24 to 31 | 5.0; 0.3; 30 | |
| Senders | 5.6; 4.1; 0.3 | 3.3; 1.0; 0.1 | |
| The share of time that a log waits for the disk | 0.11 | 0.16 to 0.19 | |
| The hub's fullest threads | Intake 0.51 to 0.62, Raft 0.46, deciding 0.40 | **Intake 0.90, deciding 0.79, Raft 0.72** | |
| The machine's busy cores, of 32 | 26.5 | 27 | |

**How the limits were counted.** A check of a signature averages 66 point operations of about 650 instructions for eight lanes. At 4.5 IFMA instructions a ns that is 1.35 µs with its hash, and we assume three times that for AVX2. Encrypting, copying, logging and deciding 82 bytes on three replicas adds 1.45. The relay's and the senders' figures are those of a throw-away flat trial, so they are upper bounds on a limit. The least wait is one batch's check, two syncs, a decision and a confirming round: the medians of those were 0.3, 1.5, 0.7 and 0.4 ms in an earlier profile. So the hub is at twice its limit in CPU on this processor, and a typical request waits six to nine times as long as it must.

**Why the last were last.**

- *Waiting for a core.* On `market` the hub's threads were queued for 0.6 to 0.75 s for each second that they ran. The machine is 83% busy, and the operator's share is only 63% of that.
- *More work, at a seal.* On a Xeon with IFMA, at 1,019,000 a second, the three seconds after the first seal had a p99 of 289 to 602 ms, against 61 in the median second. The two later seals cost only 10 to 20 ms, with less of the machine stolen. Validators then want more cores than there are, and a root took up to 9.3 s, of which 1.7 to 2.6 went to building it.
- *A slower machine.* On that Xeon the host took 5 to 9 cores in two runs, and a second's p99 followed what was stolen in it, with correlations of 0.44 and 0.68. At 8.6 stolen cores, 713,000 a second left vouchers unserved.
- *One thread.* On `hot-hub` three threads are over 70% full on average, so any burst queues behind them.

The machines were busy, and not waiting for each other. So the work goes first to giving each less to do: the verifier, intake, the relay, the senders and the validators.

## After

713bd972 took three turns with 8765dfb2, each with its own generator, on another EPYC with AVX2 and no AVX-512. Runs lasted 30 s, and not the 60 that a rate needs to hold. None had a violation. Figures are in the order of the turns.

| | Release | Stolen cores | p50 ms | p99 | Median second's | Slowest root, s | µs: hub | Relays | Validators | Senders |
|---|---|---|---|---|---|---|---|---|---|---|
| `market`, 509,000 | Old | 0.1, 2.2, 0.2 | 14, 25, 15 | 33, 85, 33 | 23, 55, 26 | 5.4, 8.0, 6.1 | 14.3, 14.2, 13.9 | 9.6, 10.0, 9.8 | 4.5, 4.2, 4.4 | 16.9, 18.3, 17.3 |
| | New | 3.1, 0.0, 0.1 | 23, 13, 13 | 62, 23, 26 | 46, 21, 22 | 8.9, 3.8, 3.6 | 13.2, 12.7, 13.3 | 9.4, 8.7, 9.3 | 4.1, 3.7, 3.8 | 17.0, 15.1, 16.3 |
| `market`, 764,000 | Old | 1.7, 1.6, 2.5 | 127, 130, 308 | 3.0, 3.7 and 5.7 million unserved | Endless | 10.8, 10.2, 12.6 | 12.1, 12.1, 12.7 | 9.3, 9.7, 11.2 | 3.1, 3.1, 3.0 | 15.2, 15.8, 18.0 |
| | New | 0.5, 0.6, 1.6 | 29, 32, 44 | 128, 138, 195 | 69, 99, 123 | 8.6, 8.5, 8.3 | 10.8, 10.9, 10.7 | 7.5, 7.7, 7.3 | 2.8, 2.7, 2.7 | 13.0, 13.2, 12.8 |
| `hot-hub`, 1,020,000 | Old | 1.0, 3.7, 2.9 | 16, 23, 21 | 48, 82, 73 | 30, 52, 46 | 7.2, 9.3, 7.6 | 14.0, 13.6, 14.0 | | 4.2, 4.0, 4.0 | 3.7, 3.7, 3.8 |
| | New | 1.0, 0.7, 0.1 | 14, 14, 12 | 30, 32, 23 | 23, 21, 20 | 5.4, 5.4, 5.4 | 12.8, 12.7, 12.4 | | 3.7, 3.7, 3.6 | 3.3, 3.2, 3.2 |
| `hot-hub`, 1,326,000 | Old | 0.6, 2.4, 0.6 | 18, 42, 26 | 91, 1,371, 158 | 45, 144, 76 | 8.8, 10.4, 8.0 | 12.4, 12.7, 12.7 | | 3.3, 3.3, 3.4 | 3.2, 3.4, 3.3 |
| | New | 0.3, 2.4, 2.6 | 15, 24, 21 | 45, 173, 223 | 31, 50, 43 | 6.8, 8.1, 9.6 | 11.4, 11.8, 11.7 | | 2.9, 3.2, 3.0 | 2.8, 2.9, 2.9 |

The waits follow the stolen cores, and in three of the four cases the old release lost more of those. So the CPU figures are the firmer ones.

| The round's floor | Result |
|---|---|
| The operator's CPU on `market`: 0.7 times | **Missed:** 0.94, by the medians at 509,000 |
| The hub's on `hot-hub`: 0.75 | **Missed:** 0.91 |
| The rate that holds on `market`: 1.5 times | **Missed.** The old release kept the limits at 509,000 in one turn, and the new one in two. At 764,000 the new one serves everything, but too slowly |
| On `hot-hub`: 1.3 times | **Not shown.** At 1,020,000 the new one kept the limits in three turns and the old one in none. Neither did at 1,326,000, and no lower rate was tried |
| 95 bytes from the busiest replica | Not read in these runs. All replicas together send 171 for 222 |

`headline.toml`, `zones.toml`, the quiet hub and runs of ten minutes were not part of this, and nothing ran at full size with IFMA, where the verifier gained most.

| Where the new release's time goes, at the lower rates | `market` | `hot-hub` |
|---|---|---|
| Cores busy, and of those in the kernel: hub | 6.5 to 6.8; 1.2 | 12.6 to 13.1; 2.0 |
| Relays | 4.4 to 4.8; 2.7 | |
| Validators | 1.9 to 2.1; 0.2 | 3.9 to 4.2; 0.2 |
| Senders | 7.7 to 8.7; 3.7 | 3.2 to 3.4; 1.0 |
| The hub's cores queued | 1.7 to 4.4 | 1.2 to 1.4 |
| A log's share of time on the disk | 0.10 to 0.24 | 0.16 to 0.20 |
| The fullest threads: intake, Raft, deciding | 0.6, 0.45, 0.34 | **0.79 to 0.92,** 0.64, 0.63 |
| In the hub, half, 90% and 99% are done by | 10, 15 and 15 to 20 ms, or 15, 30 and 50 with 3 cores stolen | 10 to 15, 15 to 20, and 20 to 30 |

What stands in the way is the same: on `hot-hub` the fullest intake thread, and on `market` [the cost of small providers' packets](../decisions/cost-of-an-exchange.md), which is over half of the machine's work.
