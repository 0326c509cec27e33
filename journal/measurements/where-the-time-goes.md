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
