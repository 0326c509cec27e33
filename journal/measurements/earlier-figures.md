# Earlier figures

These runs are of earlier commits. [docs/performance.md](../../docs/performance.md) has the present figures.

## With 40,000 separate providers, through relays

These runs are of `market.toml` on rented virtual machines: 8 cores for each replica, and 4 for each relay and each generator. Every voucher is priced, and each sender has its own socket.
One hub had 8 relays, and four hubs had 24. The *control* offers the same traffic over 64 direct connections, on the same machines. **No run had a violation, and in each, receipted equalled paid.**
The machines' network is a tunnel in user space, and their hosts take cores away, so single rows cannot be compared closely.

| Hubs | Aim | Measured, in three runs | |
|---|---|---|---|
| 4 | Through relays, nothing is unserved, and the median second's p99 is at most 150 ms | None unserved. 73, 70 and 70 ms; with faults, 94, 84 and 82 | Met |
| 4 | That p99 is at most 25 ms above the control's | The control had 44, 991 and 54 ms. The two sound pairs are 29 and 16 ms apart | **Missed in one pair** |
| 4 | A leader killed, a relay killed and a relay paused each cost at most 2 s | The longest outages were 0.8, 5.5 and 0.7 s. No voucher waited over 2.0 s | **Missed in one run** |
| 4 | The other hubs do not feel a leader's loss | Their p99 was 75 to 110 ms, against 63 to 94 with no fault and 349 to 385 at the struck hub. Their figures include the relays' faults | Met, as far as whole runs show |
| 1 | The median second's p99 is at most 10 ms above the control's | 56, 46 and 50 ms, against 26, 26 and 51 | **Missed** |

**Four hubs,** at `23a0ea2`, in the order in which they ran:

| Way | Seed | Receipts/s | Unserved | p50 ms | p99 | Median second's p99 | Most cores stolen from a replica |
|---|---|---|---|---|---|---|---|
| relays | 69356869 | 2,039,628 | 0 | 30 | 83 | 73 | 1.1 |
| [control](../../docs/results/separate-machines/market-4-control-23a0ea2-1.json) | 377024832 | 2,039,667 | 0 | 16 | 50 | 44 | 1.3 |
| [relays, with faults](../../docs/results/separate-machines/market-4-23a0ea2-1.json) | 534894063 | 2,039,547 | 0 | 33 | 121 | 94 | 1.0 |
| relays | 515174211 | 2,039,579 | 0 | 27 | 75 | 70 | 1.4 |
| [control](../../docs/results/market-4-control.json) | 860132823 | 2,035,716 | **419,770** | 18 | 1,891 | 991 | 2.7 |
| [relays, with faults](../../docs/results/market-4.json) | 189495440 | 2,040,079 | 0 | 27 | 109 | 84 | 1.6 |
| relays, profiled for 8 s | 915844159 | 2,039,922 | 0 | 24 | 72 | 70 | 1.2 |
| [control](../../docs/results/separate-machines/market-4-control-23a0ea2-3.json) | 783980264 | 2,039,443 | 0 | 14 | 60 | 54 | 0.9 |
| [relays, with faults](../../docs/results/separate-machines/market-4-23a0ea2-3.json) | 964691497 | 2,039,622 | 0 | 24 | 106 | 82 | 0.9 |

`market-4.json` is the middle run with faults, and `market-4-control.json` is the control that ran just before it. They happen to be the two runs in which something went wrong.

- **The second control shed vouchers.** A host took 2.7 of one replica's 8 cores on average. That replica handed over the lead, but it seems that its direct clients stayed with it, since it still answered. They fell 8 s behind, and shed. [Such a link now leaves](../bugs/relays/k8-starved-replica.md). The other three hubs had a p99 of 47 to 79 ms.
- **The outage of 5.5 s** is counted from a killed replica's return to the last late voucher before the next fault. The five seconds after the return each had a p99 under 170 ms, and the sixth had 922.
  In that run one relay that no fault touched resent many segments, and there were 6,000 more reconnections than in the others. So we suspect a stall of that relay's machine. The first run with no fault had a similar four seconds, with waits of up to 2.0 s.

**One hub,** at `898742e`. In two of its three runs through relays, [a bug that is now fixed](../decisions/relays.md#a-link-shed-vouchers-after-a-rest) left about 500 vouchers of the warm-up unserved. These runs were not repeated after that fix, nor after a later change to the senders' pacing.

| Way | Seed | Receipts/s | Unserved | p50 ms | p99 | Median second's p99 | Most cores stolen from a replica |
|---|---|---|---|---|---|---|---|
| relays | 40016542 | 509,989 | 0 | 22 | 70 | 56 | 0.7 |
| control | 877081064 | 509,858 | 0 | 14 | 31 | 25 | 0.3 |
| relays | 409046513 | 509,824 | 0 | 18 | 54 | 46 | 0.1 |
| control | 815639622 | 509,910 | 0 | 12 | 34 | 26 | 0.2 |
| relays | 682435545 | 509,797 | 0 | 17 | 63 | 50 | 0.1 |
| control | 888055921 | 509,954 | 0 | 15 | 93 | 51 | 2.5 |

The journal has [the profile and the attempts](../decisions/relays.md#the-missed-aims) at the missed latencies, [four runs from before that fix](../decisions/relays.md#a-link-shed-vouchers-after-a-rest), and [relays against direct connections](../decisions/relays.md#relays-against-direct-tcp-with-shorter-timers).
[earlier-runs.md](earlier-runs.md#through-relays-at-f3225d2) has older runs.

**On one machine,** `d860b15a` took turns with `2e0b9e42` at `meterline bench workloads/market.toml --scale X`, on a 32-core AMD EPYC without AVX-512 that ran nothing else.
No run had a violation or an unserved voucher. CPU is that of the hubs, relays, validators and ledger. [The journal](speed-against-2e0b9e42.md) has every run.

| Commit | Scale | Runs | Receipts/s | p99 ms | CPU µs a receipt | Slowest root, s |
|---|---|---|---|---|---|---|
| `d860b15a` | 0.6 | Three of 60 s | 306,000 | 22, 22, 23 | 49, 50, 49 | 5.7 |
| | 0.96 | One of 20 s | 489,000 | 53 | 35 | 7.7 |
| | 1.2 | One of 20 s | 611,000 | 95 | 30 | 5.6 |
| `2e0b9e42` | 0.6 | Three of 60 s | 306,000 | 41, 41, and 86 with 2.7 cores stolen | 53, 51, 48 | 10.3 |
| | 0.75 | One of 20 s | 382,000 | 96 | 41 | 10.2 |
| | 0.94 | One of 20 s | 476,000 | 1,235 | 35 | 12.4 |

No higher scale was tried. **The aims of 20 ms and 14 µs, which assume AVX-512, are missed here,** and the CPU for a receipt has not fallen. Part of the gain is the generator's, which uses a quarter less CPU.
`market-failover.toml` at its full rate [missed by far on such a machine](../decisions/pacing.md#a-machine-that-is-too-slow) at an earlier commit, with 547 violations of a kind that was not recorded.

Those runs used TCP alone. On the same kind of machine, [datagrams](../decisions/datagrams.md#measured) take 26% off the relays' CPU at scale 0.75, where p99 is 29 ms in place of 44 (two runs of 10 s each).
At scale 1.3 they served all 660,000 a second with a p99 of 75 ms, at 25 µs, where TCP left some unserved (one run each).

**`headline.toml` misses its aims for roots and for latency.** `59ce194` took three turns with `47f7921` on 32 cores without AVX-512, but our script lost the older commit's figures. In earlier sittings its median second had a p99 of 21 to 26 ms.
No run had a violation or an unserved voucher.

| Seed | Cores stolen | p50 ms | p99 | Median second's p99 | Longest wait | Slowest root, s | Busiest validator: CPU s, GiB, MiB written |
|---|---|---|---|---|---|---|---|
| 3062085947 | 0.3 | 15.6 | 62 | 44 | 355 | **13.1** | 38, 2.36, 27 |
| 1467129174 | 0.1 | 13.0 | 48 | 34 | 142 | **10.4** | 43, 2.30, 33 |
| 3746269470 | 0.3 | 14.3 | 56 | 37 | 168 | **13.8** | 37, 2.33, 27 |

The busiest replica was charged for 375 to 480 bytes of writes a receipt, which is far more than its log and its checkpoints explain. In the same sitting, 10 s of `steady.toml` at a hundredth of its rate had a p50 of 1.8 to 1.9 ms
and a p99 of 2.6 to 2.8, and its replicas used 2.8 to 2.9 cores, against 2.5 to 2.6 at `47f7921`.

## With cheaper roots

A root now costs a validator about 7.5 core-seconds where it cost 17, and its leaves go out while the hub still hashes. [The journal](../decisions/cheaper-roots.md) tells how.
These runs were on a 32-core AMD EPYC without AVX-512 that ran nothing else, on a real disk. None had a violation or an unserved voucher, and in each, receipted equalled paid.

| Aim | Result | |
|---|---|---|
| `headline`: each root is in a block within 10 s of its seal | 6.6 to 9.98 s | Met in all six runs. Only the last, at 9.3 s, placed validators as the benchmark now does |
| `headline`: the p99 of the median second is at most 25% above that of `47f7921`, which had 21 to 26 ms in earlier sittings | 37 ms in that last run | **Missed** |
| `all-leaves`: the root of 50 million new leaves lands within 90 s | 84.0 s, and 94.8 s | Met once, and **missed** once while the host took 6.5 cores |
| `all-leaves`: intake does not pause | The longest waits were 255 and 545 ms | Met |

| Workload | Commit | Validators ran on | Seed | Cores stolen | p50 ms | p99 | Median second's p99 | Longest wait | Slowest root, s | Busiest validator: CPU s, GiB, MiB written |
|---|---|---|---|---|---|---|---|---|---|---|
| `headline` | `cfa7b82` | the replicas' cores | 1102902350 | 0.3 | 16.1 | 78 | 54 | 1,287 | 9.98 | 47, 2.33, 31 |
| | `cfa7b82` | those, at a niceness of 19 | 2713668562 | 0.3 | 16.2 | 131 | 88 | 1,741 | 6.6 | 46, 2.33, 37 |
| | `5108224` | the replicas' cores | 3310229888 | 0.05 | 10.0 | 116 | 78 | 1,545 | 8.1 | 45, 2.33, 37 |
| | `5108224` | the replicas' cores | 3729958076 | 0.05 | 11.2 | 113 | 100 | 1,568 | 6.7 | 45, 2.33, 37 |
| | `5108224` | the replicas' cores | 163426648 | 0.04 | 10.8 | 110 | 70 | 1,564 | 6.7 | 45, 2.30, 37 |
| | `5108224` | **any core** | 2794375808 | 0.04 | 9.8 | 45 | 37 | 1,166 | 9.3 | 44, 2.33, 31 |
| `all-leaves` | `cfa7b82` | any core | 3126438232 | 0.1 | 13.9 | 43 | 29 | 255 | 84.0 | 89, 2.99, 0 |
| | `5108224` | any core | 2289837997 | 6.5 | 43.6 | 203 | 98 | 545 | **94.8** | 61, 3.08, 0 |

Validators had only idle time, except in the second row. That row and the sixth were changed by hand while the run was being set up, with `chrt` and `taskset`.
CPU and writes are those of the measured time, which on `all-leaves` ends before the root has been checked. A validator received 68 MB for each root of `headline`, and 3.5 GB for the 50 million leaves.
The longest waits on `headline`, of over a second, were [the listener's](../decisions/pacing.md#a-wrong-guess-that-half-of-the-delay-would-do). Later runs, which are above, had slower roots.

`validators` had one run, at `5108224`, on a shared Zen 5 whose host took 2.5 cores. It had no violation and nothing unserved, and its longest wait was 631 ms. Roots took at most 2.0 s,
except for those sealed as all four validators lost power for 30 s, which took 33.7 s. Each validator used 16 s of CPU in 120 s and 0.4 GiB, and wrote 59 MiB at most.

## With certified roots and billing by usage

`172022f` took three turns with `47f7921`, the last commit that had neither. The machine was a 32-core AMD EPYC without AVX-512 that ran nothing else,
and its host took at most 0.3 cores. No run in these tables had a violation or an unserved voucher, and in each, receipted equalled paid.

| Aim | `47f7921` | `172022f` | |
|---|---|---|---|
| `headline`: each root is in a block within 10 s of its seal | 3.2 to 5.7 s | 16.1 to 19.7 s | **Missed in all three runs** |
| `headline`: the p99 of the median second is at most 25% worse | 23.7 ms | 26.6 ms | Met, at 12% |
| `claim-flood`: `final_claims_s` is at most 25% worse | 14.1 s | 14.1 s | Met |
| The gateway's later tokens are at most 25% slower, with 200 streams (p50 and p99) | 0.30 and 1.10 ms | 0.27 and 1.08 ms | Met |
| The same with 1,000 streams, which saturate its core | 14.6 and 70 ms | 17.5 and 84 ms | Met, at 20% for both |

The first row gives the range of the three runs, and the others give the middle one. These are all the runs, in the order in which they ran:

| Workload | Commit | Seed | Cores stolen | p50 ms | p99 | Median second's p99 | Slowest root, s | Final claims, s | Busiest validator: CPU s, GiB, MB written |
|---|---|---|---|---|---|---|---|---|---|
| `headline` | `47f7921` | 3999465944 | 0.06 | 8.0 | 49.5 | 26.2 | 3.2 | 24.0 | |
| | `172022f` | 844267519 | 0.02 | 8.2 | 31.0 | 27.6 | **16.8** | 24.1 | 59, 2.02, 21 |
| | `47f7921` | 3550089004 | 0.02 | 6.3 | 22.6 | 22.1 | 5.7 | 24.0 | |
| | `172022f` | 2138408367 | 0.09 | 8.3 | 28.4 | 26.6 | **19.7** | 24.1 | 54, 1.99, 14 |
| | `47f7921` | 3024916434 | 0.05 | 7.2 | 39.7 | 23.7 | 3.9 | 24.0 | |
| | `172022f` | 3878920479 | 0.01 | 7.0 | 32.6 | 25.3 | **16.1** | 24.1 | 65, 1.97, 21 |
| `claim-flood` | `47f7921` | 3547044395 | 0.26 | 90 | 232 | 181 | 3.6 | 14.1 | |
| | `172022f` | 2898846333 | 0.12 | 124 | 503 | 250 | 13.9 | 14.1 | 105, 1.49, 94 |
| | `47f7921` | 813300702 | 0.22 | 91 | 242 | 189 | 4.0 | 16.0 | |
| | `172022f` | 2012489991 | 0.16 | 130 | 541 | 252 | 15.6 | 14.2 | 102, 1.49, 94 |
| | `47f7921` | 804211252 | 0.15 | 90 | 250 | 193 | 4.0 | 14.1 | |
| | `172022f` | 826038986 | 0.15 | 124 | 548 | 268 | 13.8 | 14.1 | 97, 1.55, 95 |

`headline` returned 510,000 receipts a second in every run, and its largest replica grew from 9.8 or 9.9 GiB to between 10.5 and 10.8. On `claim-flood`, whose 120 replicas
saturate the machine, p99 doubled. A validator's CPU and disk writes are those of the measured time, which is 60 s on `headline` and 90 s on `claim-flood`.
The roots are late because the benchmark gives validators only idle time. [With more](../decisions/certified-roots.md#validators-at-their-own-priority) they took 9.6 to 10.1 s, and the median second's p99 was four times that of `47f7921`, so we took that back.
The journal has those runs and one of `all-leaves`, and [the gateway's entry](../decisions/billing-by-usage.md#on-a-quiet-machine) has its runs.

**Not measured at `172022f`:** `all-leaves` and `gray`. One run of `validators` was stopped for lack of time while it was settling, so it has no result.

## Before certified roots

**The rest of this page is about commits up to `47f7921`.** They had an archive and no validators, so their times from a seal to a block no longer apply.

The aim is 500,000 new receipts a second from one hub of three 8-core replicas, with the slowest 1% waiting at most 20 ms, while it
holds 50 million pairs and providers claim. **The rate is met, unless the host takes half of the cores. That wait was met in three runs of seventeen on our faster machine, only once with all the other limits, and in none on the slower.**

Every figure is measured by `meterline bench`, on a fresh seed, with TLS on, every signature checked, every receipt synced and
verified, and every root recomputed. No run on this page had a violation. A wait runs from the planned send time to
the verified receipt, so it includes the generator's own lateness. Runs of older commits are in [earlier-runs.md](earlier-runs.md), and those of experimental builds in the journal.

| Workload | Aim | Measured | | The profile, and what we tried |
|---|---|---|---|---|
| `headline` | p50 5 ms, p99 20, p99.9 50, none over 100 | p99 of 17.4 to 146 ms on the Zen 5 with under a core stolen, and 32 in the median of fifteen runs. The last three had 146, 50 and 56. 67 to 173 on the Zen 3, and once 28.5 | **Missed**, but for one run | [tail](tail.md), [checkpoints](../decisions/checkpoints.md#fresh-pages-again), [the disk](cold-disk.md) |
| for 10 minutes | The same, with memory and disk level | p99 37 and 28 ms on the Zen 3, and 31 on the Zen 5; 9.99 GiB; the disk is level after 4 minutes | **Waits missed** | likewise |
| `all-leaves` | p99 20 ms during the seal; in a block within 15 s | 23 to 25 ms for 30 million leaves. For 50 million, 21.9 ms and 11.9 s; with 4 cores stolen, 73 ms and 12.1 s | **Wait missed** | [a large seal](../decisions/large-seal.md) |
| `steady --find-limit` | 1,000,000 a second, at 15 µs | On the Zen 5 at the last commit, 1,476,932, 1,564,647 and 1,236,000, at 9.3 to 11.2 µs. Earlier, 1,117,759, 341,548 and 225,940; and 344,370 on the Zen 3 | Met in the last three runs. The further aim of 2,000,000 is **missed** | [tail](tail.md) |
| `flat` | p99 20 ms | 56 ms; 151 and 422 with 3 cores stolen; 63 to 115 in calm probes | **Missed** | [tail](tail.md#a-third-look-second-by-second) |
| `steady` × 0.01 | p50 2 ms | 1.6 to 1.9, in five runs | Met | [beats](../decisions/beats.md) |
| `overload` | The crowd all served, at p99 20 ms | On the Zen 5 at the last commit, 14.4, 9.9 and 11.9 ms. Earlier, 32 to 145, and 37 under a long flood on a calm host. All served, unless the host took 11 cores or more | Met in the last three runs | [fairness](../decisions/fairness.md#the-profile) |
| `failover` | Outages within 3 s | 0.6, 0.6, 2.2 and 5.6 s; and 0.8, 0.8 and 0.4 since the cause of the last was eased | Met in six runs of seven, and in the last three | [after a failover](../decisions/after-a-failover.md#when-all-clients-are-cut-off) |

The last runs of `steady` and `overload` had a calmer host than the earlier ones, and no older commit ran beside them, so the gain may be the host's.

Both of our 32-core machines are virtual, and share their hosts. A report says how many cores the host took away (`stolen_cores`), second by second, and even with none
taken [the processor's speed varies](tail.md#good-seconds-and-bad) by 1.7 times. Each replica has 8 cores; all three share one ext4 disk.
The generator has the other 8, and under a heavy load one more thread among each replica's cores. The ledger and the claimants stand in for other machines, so they give way
to everything else: by a low priority (the claimants from `e8374b9`), and from `e5eb215` by using only idle time.

## A Zen 5, with AVX-512 IFMA

Each row is one run, with none unserved unless it says so. Most were started only once the host had stopped taking cores. The reports are in
[results/one-machine](../../docs/results/one-machine), and [plot.py](../../docs/results/plot.py) draws them. A search lists the full runs that missed before its answer, with their p99.

| Workload | Commit | Cores stolen | Receipts a second | p50 ms | p99 | p99.9 | max | |
|---|---|---|---|---|---|---|---|---|
| `headline` | `6658775` | 0.0 | 509,763 | 5.4 | 32 | 42 | 70 | whale 33, sealing 31; 9.80 GiB; roots within 3.5 s |
|  | `2563492` | 0.0 | 509,784 | 5.0 | 20.9 | 35 | 70 | whale 21.9, sealing 20.2; 9.86 GiB; roots within 3.5 s |
|  | `2563492` | 0.0 | 510,064 | 4.9 | 35 | 58 | 105 | whale 40, sealing 22.8; 9.80 GiB; roots within 3.5 s |
|  | `e8374b9` | 0.0 | 509,843 | 3.4 | 17.4 | 30 | 68 | whale 18.0, sealing 18.2; 9.86 GiB; roots within 3.4 s |
|  | `e8374b9` | 0.1 | 509,932 | 4.2 | 35 | 64 | 108 | whale 41, sealing 26.8; 9.74 GiB; roots within 4.8 s |
|  | `e5eb215` | 3.4 | 510,505 | 49 | 220 | 292 | 420 | whale 235, sealing 236; 9.88 GiB; roots within 6.0 s |
|  | `81945be` | **15.7** | **445,590** | 1,060 | endless | | | **2.2 million unserved;** 9.83 GiB; roots within 11.9 s. Its report was not kept |
|  | `5bb3f61` | 0.2 | 509,950 | 4.9 | 41 | 98 | 144 | whale 46, sealing 33; 9.81 GiB; roots within 5.6 s |
|  | `5bb3f61` | 0.2 | 509,770 | 5.4 | 25.5 | 58 | 92 | whale 28.4, sealing 28.3; 9.77 GiB; roots within 3.5 s |
|  | `5bb3f61` | 0.1 | 509,992 | 4.1 | 19.6 | 83 | 119 | whale 21.4, sealing 18.9; 9.86 GiB; roots within 3.7 s |
|  | `de57eb3` | 0.6 | 509,904 | 6.3 | 23.0 | 37 | 84 | whale 25.7, sealing 26.8; 9.86 GiB; roots within 3.5 s |
|  | `de57eb3` | 0.1 | 509,876 | 4.5 | 21.6 | 44 | 88 | whale 24.6, sealing 17.7; 9.80 GiB; roots within 3.7 s |
|  | `de57eb3` | 0.1 | 509,878 | 4.0 | 18.9 | 35 | 71 | whale 20.5, sealing 18.6; 9.91 GiB; roots within 3.4 s |
|  | `de57eb3` | 0.0 | 509,774 | 5.6 | 38 | 90 | 129 | whale 44, sealing 33; 9.86 GiB; roots within 3.6 s. Under a profiler |
|  | `f73be4a` | 0.4 | 509,679 | 9.3 | 146 | 237 | 319 | whale 167, sealing 52; 9.80 GiB; roots within 3.5 s |
|  | `f73be4a` | 0.7 | 509,859 | 9.0 | 50 | 118 | 176 | whale 39, sealing 89; 9.82 GiB; roots within 3.6 s |
|  | `f73be4a` | 0.5 | 509,889 | 6.1 | 56 | 95 | 156 | whale 65, sealing 74; 9.83 GiB; roots within 3.8 s |
| for 10 minutes | `f73be4a` | 0.1 | 510,292 | 4.8 | 31 | 81 | 210 | whale 31, sealing 42; 9.92 GiB; 68 roots within 4.7 s. Two seconds in three were within 20 ms |
| `all-leaves` | `2563492` | 0.4 | 500,101 | 8.4 | 31 | 42 | 88 | sealing 41; about 33 million leaves in a block after 7.2 s |
|  | `f73be4a` | 0.1 | 500,040 | 6.0 | 23.1 | 76 | 148 | sealing 21.9; 50.0 million leaves in a block after 11.9 s; 10.45 GiB |
| `steady --find-limit` | `2563492` | 0.6 | 225,940 | 3.2 | 14.8 | 20.8 | 41 | 42.5 µs a receipt; at 251k, 20.1 |
|  | `2563492` | 0.0 | 1,117,759 | 6.1 | 19.5 | 26.6 | 50 | 13.2 µs a receipt; at 1,242k, 26.1 |
|  | `e8374b9` | 0.1 | 341,548 | 2.6 | 11.4 | 24.2 | 55 | 26.5 µs a receipt; at 1,000k, 29.4; at 930k, 26.1; at 837k, 32; at 711k, 89; at 569k, 44 |
|  | `f73be4a` | 0.1 | 1,476,932 | 7.3 | 19.3 | 28.1 | 47 | 9.8 µs a receipt. A probe at 2,000,000 kept the rate, at 7.7 µs and a p99 of 626 |
|  | `f73be4a` | 0.1 | 1,564,647 | 7.8 | 19.9 | 25.8 | 46 | 9.3 µs a receipt; at 1,682k, 32 |
|  | `f73be4a` | 0.4 | 1,236,000 | 6.9 | 18.2 | 24.2 | 45 | 11.2 µs a receipt; at 1,477k, 20.6; at 1,374k, 26.9 |
| `flat` | `e5eb215` | 3.4 | 500,936 | 129 | 422 | 538 | 836 |  |
|  | `f73be4a` | 0.2 | 500,341 | 16.5 | 56 | 132 | 193 |  |
| `steady` × 0.01 | `2563492` | 1.8 | 5,028 | 1.9 | 14.2 | 23.3 | 42 |  |
|  | `f73be4a` | 0.1 | 4,987 | 1.6 | 3.4 | 6.8 | 11.7 |  |
| `overload`, the crowd | `2563492` | 1.8 | 400,041 | 9.7 | 51 | 73 | 113 | 2.1 GiB |
|  | `e5eb215` | 2.7 | 399,506 | 9.6 | 74 | 112 | 230 | 2.1 GiB |
|  | `f73be4a` | 0.2 | 400,000 offered | 3.8 | 14.4 | 23.2 | 45 | 2.1 GiB. In the first second after the flood, p99 was 6 ms |
|  | `f73be4a` | 0.2 | 400,000 offered | 3.4 | 9.9 | 32 | 65 | 2.1 GiB; 7 ms. The hub carried all of the flood, and slowed nobody |
|  | `f73be4a` | 0.1 | 400,000 offered | 3.4 | 11.9 | 16.4 | 30 | 2.1 GiB; 4 ms |

A fourth search, at `e5eb215` while the host was taking cores, was stopped unfinished: its probes held at 240,000 and missed at 252,000 and above.

The baseline (`0ca97a7`) did 349,870 a second on `steady` here, at a p99 of 17.2 ms and 38.5 µs a receipt. That is the only rate tried, so not its limit.

![Wait against load on steady.toml](../../docs/results/load.svg)

That is every try of the best search and of the worst calm one. Below is `headline`, across six seals: first its best run, and then the worst that kept the rate.

![Waits over the best run of headline.toml](../../docs/results/headline.svg)
![Waits over the worst run of headline.toml](../../docs/results/headline-worst.svg)

## A Zen 3, without AVX-512

This is the machine on which the baseline and the peers were measured. None was unserved, and each row is one run unless it says otherwise.

| Workload | Commit | Cores stolen | Receipts a second | p50 ms | p99 | p99.9 | max | |
|---|---|---|---|---|---|---|---|---|
| `headline` | `6658775` | 0.0 | 509,844 | 12.2 | 173 | 253 | 356 | 9.82 GiB. Three seconds had over 200 ms, which is not explained |
| | `e8374b9` | 0.1 | 510,090 | 12.2 | 67 | 96 | 162 | 9.85 GiB |
| | `e5eb215` | 0.4 | 509,287 | 14.5 | 78 | 102 | 157 | 9.86 GiB |
| | `e5eb215` | 1.7 | 510,020 | 18.1 | 74 | 130 | 206 | 9.80 GiB |
| for 2 minutes, [changing a setting every 2 s](../decisions/checkpoints.md#fresh-pages-again) | a trial of `f6465bc` | 0.1 | 510,000 | 9.3 | 28.5 | 44 | 97 | 9.9 GiB |
| [under a profiler](../decisions/checkpoints.md#fresh-pages-again) | a trial of `aa8238b` | 0.2 | 510,000 | 12.5 | 75 | 149 | 224 | 9.8 GiB |
| | `461bc6a` | 0.1 | 509,773 | 12.2 | 77 | 165 | 264 | 9.80 GiB. After the first 21 s, no second's p99 was over 35 ms |
| | `461bc6a` | 4.3 | 509,735 | 27.4 | 89 | 121 | 190 | 9.86 GiB |
| for 10 minutes | `e8374b9` | 0.0 | 510,238 | 7.7 | 37 | 65 | 148 | 9.99 GiB; 69 roots, each in a block within 4.4 s |
| with [a trial](tail.md#good-seconds-and-bad) in every other minute | `e8374b9` | 0.0 | 510,299 | 6.2 | 27.7 | 53 | 115 | Memory rose from 9.77 to 9.98 GiB, with new pairs. Disk, of all nodes: 45 to 57 GiB from the fourth minute on |
| `all-leaves` | `461bc6a` | 4.1 | 500,091 | 18.8 | 74 | 122 | 221 | Sealing 73; 50.0 million leaves in a block after 12.1 s; 10.5 GiB |
| with an epoch of 60 s, three runs | `fa016c1` | 0.1 to 0.3 | 500,000 | 10.2; 10.5; 10.1 | 19.9; 20.6; 20.6 | 25; 26; 27 | 41; 58; 56 | Sealing 23.2, 23.6 and 24.7. [Without waves](../decisions/large-seal.md), taking turns: 100, 38 and 35 |
| `steady --find-limit` | `6658775` | 0.0 | 344,370 | 3.5 | 6.6 | 11.6 | 39 | Probes held at up to 795,000. Full runs there, at 715,000 and at 575,000 had 20.9, 21.0 and 21.2 |
| `flat` | `e8374b9` | 2.8 | 500,175 | 73 | 151 | 197 | 269 | |
| `steady` × 0.01, three runs | `e8374b9` | 0.0 | 5,000 | 1.7; 1.8; 1.7 | 2.5; 2.7; 2.5 | | 14 | |
| `overload`, the crowd | `6658775` | 1.5 | 400,000 offered | 7.4 | 32 | 45 | 84 | 2.1 GiB. In the third second after the flood, p99 was 12 ms |
| | `e5eb215` | 8.9 | 400,000 offered | 27.1 | 145 | 207 | 396 | 2.1 GiB |
| `overload-shared`, the crowd | `6658775` | 0.5 | 400,000 offered | 5.0 | 39 | 83 | 235 | 2.1 GiB. In the third second, 8 ms |

`steady` at 650,000 a second, cut to 15 s, with two commits taking turns. The host took cores from all six runs, so the waits say little:

| | Cores stolen | p50 ms | p99 | CPU a receipt, µs |
|---|---|---|---|---|
| `80a62b0` | 0.3; 0.6; 5.0 | 17.7; 16.0; 30 | 42; 40; 81 | 26.6; 25.6; 23.2 |
| `6658775` | 0.9; 10.4; 2.6 | 10.9; 50; 14.0 | 36; 223; 36 | 23.8; 18.6; 22.6 |

On a calm host, an experimental build of nearly the same code held 700,000 a second for 25 s at a p99 of 15.7 and 15.2 ms. `80a62b0` had 24 to 29 ms at 550,000.

| Beside others, in earlier sittings | A second | |
|---|---|---|
| The baseline, `0ca97a7`, by `--find-limit` | 71,834; 115,553 | |
| Redis, three copies | 119,000 | p99 23 to 25 ms, checking no signature |
| PostgreSQL, one copy | 169,000 | p99 14 to 54 ms, checking no signature |

[journal/measurements/baseline.md](baseline.md) has their runs. With the portable verifier forced, a short run at 200,000 a second had a p99 of 26 ms, at 68 µs a receipt.

## The claim flood, and a large root

`claim-flood` runs 40 hubs and 40,000 claimants on one machine. [journal/measurements/claim-flood.md](claim-flood.md) has every run, and the alternatives.

| Run | All paid in (aim: 20 s) | Blocks until a root is in (2) | From a block to every hub (4 s) | Receipted = paid |
|---|---|---|---|---|
| Zen 3, before claims waited for all hubs' roots | **27.9 s** | **3**, for 2 roots of 200 | 1.2 s | yes |
| Zen 5, since: three seeds, the last two at `300dadb` | 16.1; 16.0; 14.2 s | 2; 2; 2 | 1.1; 0.9; 1.1 s | yes |

A full block is 155 MB. That many replicas saturate the machine, so receipts waited 300 to 500 ms at p99, flood or not. At a tenth of the rate it was 20 ms, flood or not.

At one hub with 150,000 receipts a second, serving proofs did not raise p99: the median second had 3.6 ms with none, 4.0 with 3,000 a second, and 3.6 with 40,000 (one run).
Whole claims did, with the ledger on the same cores and disk: 5.3, 4.2 and 4.3 ms against 3.9, 3.7 and 3.7, taking turns.

A large root has [its own journal entry](../decisions/large-seal.md), and [archive.md](../decisions/archive.md#measured) has what it took to write one to the archive, which has since been removed.

## The fleet

**Forty hubs returned 20.3 and 20.4 million receipts a second in two measured runs, with no violation, and every unit that was receipted was paid. The waits missed their aim by far.**

Each run of `fleet.toml` took 205 virtual machines of 8 cores (AMD EPYC with AVX-512 IFMA): 120 hub replicas, 80 generators, 3 for the ledger, 1 for the claimants and 1 for the archive in S3 that hubs then used.
Their host took away up to 3.6 of a machine's cores, and their network is a tunnel in user space, whose bare round trip had a p99 of 15 to 76 ms during the runs. So they cannot show a p99 of 20 ms.

The first run's merged report is [fleet-40-5f3508b.json](../../docs/results/separate-machines/fleet-40-5f3508b.json). **The second's was lost** before it was committed. Its figures, and all others of `bba74ca` on this page, are from notes made at the time.

| Aim | `5f3508b`, with `tuning.window = 16384` | `bba74ca`, as it comes | |
|---|---|---|---|
| 20,000,000 a second, for 120 s | 20,298,045, of 20,393,066 offered | 20,395,252, of 20,393,097. Some were due just before | Met |
| No violation, and receipted equals paid | 2,703,777,207,906 units | 2,705,115,096,206 units | Met |
| 360 roots, each in a block within | 3.8 s | 4.2 s | Met |
| p99 within 20 ms on the 39 hubs with no fault | 89 ms on the best and 202 on the median one; over a second on five | 133, 173, and 768 on the worst | **Missed** |
| Over the whole fleet, p50 and p99 | 55 ms and 5.1 s | 43 and 214 ms | |
| All served | 0.4% were shed, nearly all on three hubs [whose leaders were short of CPU](forty-hubs.md) | All | Met in the second |
| An outage within 3 s on the hub that loses its leader | 2.3 s for the kill. 15 s after the replica's return, waits were still over a second | 1.0 s for the kill, and none for the return | Met in the second |
| A hub among 40 within 10% of one alone: its rate | Alone 509,929; the median 509,857; the worst 478,090 | Alone 509,926 and 509,855; the median 509,878; the worst 509,416 | Met |
| And its p99 | Alone 139 ms; 443 on the same machines among 40 | Alone 128 and 153; 181 on the same machines | **Missed** |

Since then, [a starved leader steps aside](../decisions/starved-leader.md), and [frames are spaced further](full-network.md). With those, only four hubs were run, on 24 machines, with one leader killed for 15 s. None was unserved:

| Four hubs | Receipts a second | p50 ms | p99 of each hub with no fault | Outage, s | |
|---|---|---|---|---|---|
| `5bb3f61`, before them | 2,039,506 | | 259 over all four | 0.3 | Its report was lost too |
| `de57eb3` | 2,039,351 | 46 | 128, 179, 198 | 2.7 | [Report](../../docs/results/separate-machines/fleet-4-de57eb3-1.json) |
| `de57eb3` | 2,038,896 | 65 | 170, 210, 317 | 2.1 | [Report](../../docs/results/separate-machines/fleet-4-de57eb3-2.json) |

So at this size they show no gain, and the outages were longer, on other machines.

One hub on such machines, with two generators. Each figure is one run, and all but those of `bba74ca` came before [the fixes to a failover](#on-separate-machines):

| Workload | Commit | Receipts a second | p50 ms | p99 ms | |
|---|---|---|---|---|---|
| `headline` | `b88d554` | 510,006 | 51 | 329 | None unserved, 9.9 GiB, 17.4 µs. **Waits missed** |
| and with the wider window | `b88d554` | 509,624 | 63 | 284 | None unserved, 10.0 GiB |
| `steady` × 2 | `c580eb1`; `b88d554` | 1,000,010 and 1,001,298; 1,000,098 | 29 and 34; 42 | 77 and 128; 336 | None unserved |
| `steady` × 2.6 | `c580eb1` | 1,300,755 and 1,300,569 | 37 and 35 | 130 and 76 | None unserved |
| `steady` × 2.6; × 3.2, on other machines | `b88d554` | 885,937; 1,262,044 | 1,288; 251 | endless | Overloaded |
| `steady` × 2 | `bba74ca` | 1,000,782; 1,002,908 | 52; 83 | 136; 211 | |
| `steady` × 2.6; × 3.2 | `bba74ca` | 1,302,343; 1,596,511 | 69; 66 | 189; 264 | |
| The same, with 2 cores or more stolen from the leader | `bba74ca` | 263,639 unserved; 1,434,684 | | | Overloaded |
| A hub of `fleet`, its leader killed for 15 s, three times | `b88d554` | 509,736; 509,612; 509,241 | 51; 85; 103 | 519; 614; 1,825 | Outages of 1.0, 1.3 and **12.3 s** for the kill, and none for the return |

*Reckoned, not measured:* **20 hubs would carry the peak,** at the million a second that one hub held in all five tries; 16 at the 1.3 million that it held in three of five.
Those runs were short, with 2,000 connections and plain traffic, and leave no room for a fault or a bad machine.

[journal/measurements/forty-hubs.md](forty-hubs.md) has every other run, among them three in which the checker itself raised a false alarm, and
[journal/measurements/separate-machines.md](separate-machines.md) the earlier ones, with the faults.

## The gate

These figures are from before billing by usage. [Its journal entry](../decisions/billing-by-usage.md#on-a-quiet-machine) says what that added.
They are also from before the gateway [waited for its disk](../../docs/store.md), which adds two syncs to a first token and three to a request. [The journal](../bugs/README.md#what-the-fixes-cost-together) has later figures.

**Paying streams** of 100 tokens a second, by `cargo run --release --example gate_load`. The aim is 1,000 on a
core, and 10 ms added at p99. Waits are in ms, one figure for each run; [journal/measurements/gate-speed.md](gate-speed.md) has them all, and the profile.

| Machine | Streams | The gate's cores | First token, p99 | Any token, p99 | Against the aim |
|---|---|---|---|---|---|
| Zen 3 | 1,000 | no gate | 3.8 | 1.5 | |
| Zen 3 | 200 | 1 | 7.3 | 1.4 | Waits met |
| Zen 3 | 1,000 | 1 | 12.5, 15.3 | 55, 96 | Carried. **Waits missed** |
| Zen 3 | 1,000 | 4 | 8.3 | 2.9 | Waits met |
| Zen 5 | 400 | no gate | 3.0 | 0.6 | |
| Zen 5 | 400 | 1 | 6.0, 8.4, 9.5 | 6.4, 10.4, 14.0 | At the edge |
| Zen 5 | 1,000 | 1 | 11.1, 11.2 | 36, 38 | Carried. **Waits missed** |
| Zen 5 | 1,000 | 1, for a bare relay in C | | 14, 24 | Missed with no HTTP and no payments |

No CPU was stolen in those runs on the Zen 5. With 1.3 cores stolen and a profiler running, 1,000 streams had 300 ms. The first token of each later 100 waits
like any other. A payer's very first token also waits for the ledger and a connection, and took 14 to 34 ms at p99 on the calm runs.

**Twenty parallel calls** of 100 ms from one agent, through two instances that share nothing, by `tests/interop/time_parallel.py` on the Zen 5
with none stolen. Each figure is one run's median of nine bursts, in ms. One paid call takes 104 to 111 through the gate, and twenty in turn would take 2,100.

| Client | No payment | The gate | Express | FastAPI |
|---|---|---|---|---|
| ours, TypeScript | 107, 111, 106 | 111, 116, 114 | 119 | 128 |
| ours, Python async | 113, 109, 114 | 112, 119, 116 | 118 | 128 |
| ours, Python with threads | 119, 119, 125 | 120, 125, 139 | 131 | 129 |
| stock x402, TypeScript | 105, 107, 107 | 122, 119, 124 | 127 | 128 |
| stock x402, Python | 120, 140, 148 | 137, 145, 169 | 142 | 166 |

So paying through the gate adds at most 14 ms to a burst with our transports, and 21 with the stock clients
([where it goes](../decisions/agent-sdks.md#a-chain-need-not-wait-for-commits)).
One later run, at `e5eb215` on a less steady host, was worse: 121, 118, 152, 162 and 202 ms through the gate, and 113, 109, 127, 109 and 162 with no payment.

## A provider

The first two tables are of release builds without LTO, taking turns with `2e0b9e42` on 16 cores of a Xeon. Other work kept its load at about 60, so trust the ratios more than the rates.
[The journal](../decisions/store-speed.md) has the roofline, and what each change gained.

**The embedded store alone,** by `cargo run --release -p meterline-keeper --example store_speed -- DIRECTORY ARGUMENTS` with `TOKIO_WORKER_THREADS=8`. Each figure is one run.

| Payments | Arguments | Kept a second | Bytes written for each | p99, ms |
|---|---|---|---|---|
| A gateway's calls | `1000000 4 8` | 177,492, 117,360, 162,280 | 1,560 to 1,770 | Overloaded |
| The same at `2e0b9e42`, whose store ran no rules and synced once, on 4 threads and the same allocator | `1000000 4 8` | 596,024, 324,056, 520,776 | 377 | Overloaded |
| A gateway's calls | `100000 4 8` | 98,572 | 1,970 | 38 |
| Calls with stored answers of 300 bytes | `1000000 3 8 answers` | 80,313, 97,526, 125,060 | 2,240 | Overloaded |
| The library's receipts | `3000000 3 8 bare` | 935,195, 902,276, 905,197 | 291 | Overloaded |
| The library's receipts | `300000 5 8 bare` | All | 490 to 570 | 11, 90, 11 |

**A whole gateway on one core,** by `cargo run --release --example gate_load -- ARGUMENTS`, with `--nginx` or `--postgres`. nginx passes the same traffic unpaid. PostgreSQL's own time is not counted. Each figure is one run.

| Arguments | | nginx | `2e0b9e42` | Embedded store | PostgreSQL |
|---|---|---|---|---|---|
| `--streams 256 --requests 40` | Requests a second | 41,488 | 6,935 | 4,632 | 2,985 |
| | CPU for each, µs | 19 | 140 | 210 | 185 |
| `--streams 1 --requests 200` | p50 and p99, ms | | | 3.9, 9.8 | |
| `--streams 300 --answers 1 --tokens 350` | CPU for a token, µs | 15 | 29 | 32 | 26 |
| | A token's wait at p99, ms | 3.5 | 9.8 | 7.9 | 18 |
| `--streams 1000 --answers 2 --tokens 250` | CPU for a token, µs | 9 | 13 | 13 | |
| | A token's wait at p99, ms | 40 | 97 | 240 | |

So a core carries a little under half of nginx's streams. A thousand saturate it, and tokens then share writes.

**`Keeper::accept`.** `cargo run --release --example provider_load` offers priced payments to one `Keeper` on 8 cores. It sends each to one of 40 real hubs, verifies the receipt, and syncs it to a real disk.
Hubs and 200,000 payers follow Zipf's law. The aim is 300,000 a second, with a p99 of 30 ms. **That p99 has not been shown,** since the present store has not had a quiet machine.

| The store and the machine | Offered a second | Kept a second | Bytes for each | Cores busy | p50 and p99, in ms |
|---|---|---|---|---|---|
| An earlier store, quiet, three runs of 25 s | 300,000 | 299,941, 299,595, 299,937 | 327, 317, 320 | 5.8, 5.4, 5.4 | 5.5 and 215, 3.9 and 340, 3.9 and 256 |
| This one, on cores that others used, 8 hubs, 10 s | 200,000 | 199,478 | 429 | 2.0 | 17 and 438 |

Selling by orders (`--as-gateway`) has not been measured in this way.

These hubs serve nobody else, so their groups of receipts are small. Full groups would add up to 320 bytes of proof to each run of receipts, and the store writes that twice.

## Watchers

`meterline bench workloads/watchers.toml` runs 40,000 real watchers, their 40 hubs and all senders on one machine. These two runs were on 32 EPYC cores without AVX-512. Neither had a violation, and receipted equalled paid.

| | The whole 300 s, with up to 4 cores stolen | Shortened to 130 s, on a quiet host | Aim |
|---|---|---|---|
| `watcher_lag_s_max` | **335 s** | 122 s | 150 s |
| Vouchers unserved | **18** | 0 | 0 |
| p99 | 4.7 s | 1.7 s | |
| The slowest root | 7.9 s | 3.6 s | 10 s |
| `final_claims_s` | 14.3 s | 14.3 s | 20 s |

**The whole run misses the aim.** The workload takes 87% of that machine, and once cores ran short, the watchers [kept reconnecting](../decisions/quiet-watchers.md#the-full-size). `claim-flood.toml` paid everyone in 16.0 s.

## Recovery

An outage lasts until 99% of new vouchers are served within a second, and is given in seconds. No run had a violation, and in each,
receipted equalled paid.

`failover` at its full rate, with the longest outage from each fault's start or end. None was unserved. [Before the fixes](earlier-runs.md#recovery) it was 6.1 s on a calm host, and far more on a starved one.

| Machine, and cores stolen | Commit | Leader killed | Frozen | Cut off | Slow disk | Follower wiped | Leader rewound | Clients cut | The ledger's faults |
|---|---|---|---|---|---|---|---|---|---|
| Zen 3, 0.1 | `6658775` | 0 | 0.4 | 0.1 | 0 | 0 | 0.4 | 0.6 | 0 |
| Zen 3, 0.0 | `e8374b9` | 0 | 0.4 | 0 | 0 | 0 | 0.5 | 0.6 | 0 |
| Zen 3, 2.3 | `e5eb215` | 0 | 1.1 | 0 | 0 | 0 | 0 | **5.6** | 0 |
| Zen 5, 2.3 | `e8374b9` | 0 | 0.5 | 0 | 0 | 0 | 1.0 | 2.2 | 0 |
| Zen 3, 5.3 | `461bc6a` | 0 | 0.8 | 0 | 0 | 0 | 0 | 0.8 | 0 |
| Zen 5, 0.4 | `f73be4a` | 0 | 0.8 | 0 | 0 | 0 | 0 | 0.4 | 0 |
| Zen 5, 0.2 | `f73be4a` | 0 | 0.1 | 0 | 0 | 0 | 0 | 0.4 | 0 |

So two replicas carried the full rate while the third was down. We [made the one miss happen again](../decisions/after-a-failover.md#when-all-clients-are-cut-off): the busiest links' backlogs drained slowly, while the checkers stood half idle. They no longer do.

`gray`, at 100,000 vouchers a second, has had two runs on a quiet machine, from which the host took 0.7 and 0.2 cores. The first is of the code before layered checkpoints and the hubs' fair queue, and the second is of `50eef64`.
None was unserved, and the longest latencies were 1.6 and 1.7 s. The aim is no outage over 5 s, or 10 s for the restart.

| Seed | Leader deaf | MTU hole | Half of its flows | Hung disk | Follower killed | Leader restarted meanwhile |
|---|---|---|---|---|---|---|
| 2029465148 | 0.1 | 0 | 0 | 0 | 0 | 0.6 |
| 2674684465 | 0 | 0 | 0 | 0 | 0 | 0.7 |

These two are of earlier commits. **With 16,000 connections** (`faults/throng`), a killed, frozen or cut-off leader cost no outage on the Zen 3, in one run.
[Three runs on a starved machine](../decisions/client-link.md#the-limits-restored) were far worse.

**At 50 million pairs** (`40b12214`). Each row is of one run at 520,000 vouchers a second, on 32 cores of an AMD EPYC without AVX-512, with one disk for all nodes.

| Workload and seed | Fault | Served again after | Of which restoring | The hub meanwhile | Aim |
|---|---|---|---|---|---|
| `lagging-follower`, 3162070438 | The leader dies while a follower is a minute behind | 6 s | | The longest wait was 8.0 s, and none was unserved | 5 s: **missed** |
| `recovery`, at `c86011b6` | A follower is killed | 15.2 s | 1.7 s | The longest wait was 1.2 s, just after its return, which is a violation | 4 s beyond restoring: **missed** |
| The same | The power is cut on all three | 15.3 s, for the last | 3.2 to 4.6 s | An outage of **33.0 s,** and 423,162 unserved | No wait over 10 s: **missed**, which is a violation |
| `lagging-follower` for 38 s with only this fault, 741083523 | A follower is rebuilt from an empty disk | 22.0 s | 3.0 s | p99 at most 109 ms in any second | 30 s |

[The journal](../decisions/catching-up.md#measured) says where the time goes.

**The longest wait of each fault,** in one run each on that kind of machine. The aim is 1.5 s. [The journal](../decisions/backlog-after-a-blackout.md) accounts for them.

| Workload | Commit | Result |
|---|---|---|
| `peak-failover --scale 0.65`, which is 676,000 a second | `f5d84e2c` | The leader killed, 0.75 s; paused, 1.22 s; cut off, 0.83 s. A follower wiped, 0.17 s |
| `market-failover` | `f5d84e2c` | The leader killed, 0.81 s; paused, 1.27 s. A relay killed, **2.8 s** |
| Its relay's death alone, with `--generators 5` | `c86011b6` | 1.40 s |
| `backlog` | `c86011b6` | Prompt **18.3 s** after the power's return, with 204,062 unserved, which is a violation |

### On separate machines

The runs in this part came after [the fixes to a failover's backlog](../decisions/after-a-failover.md). They are of one hub on six virtual machines like [the fleet's](#the-fleet),
at 500,000 vouchers a second. One replica's host took about 1.4 of its 8 cores, until that machine was destroyed.

| Fault | Commit | Outage, s |
|---|---|---|
| Leader killed, three times | `6658775` | 1.6, 1.8, 1.6 |
| Leader frozen, three times | `6658775` | 0.3, 0.2, 2.1 |
| Power cut on a follower, twice; on the leader | trial | 0.1, 0.2; 0.5 |
| **Power cut on all three,** for 2 s | trial | **14.0** |
| Split off from everyone for 5 s: the leader, twice; a follower | trial | 1.4, 0.3; 0.8 |
| The same, but only what it sends to its fellows is lost | trial | 1.5, 0.1; 3.0 |
| 1% of all that the replicas send is lost | trial | 0 |
| Clocks off by -4, +2 and +4 minutes | trial | 0 |
| The leader's disk is full | trial | 1.1. It stopped, and served 20 s after its restart |
| A follower is destroyed, and replaced by an empty machine | trial | 0.1. The new one served 24 s after its start, just as the load ended |

Those are two runs, in which none was unserved and no single replica's return cost anything. The trial was `b67da34` with the patch of `e8374b9` at 40 ms. An earlier run was worse
when all three were killed: **23 s, and 610,044 shed.**

| With no fault | Commit | Receipts a second | Unserved | p50 ms | p99 |
|---|---|---|---|---|---|
| `steady` for 15 s, replicas 10 ms apart | `6658775` | 501,921 | 0 | 81 | 173 |
| 40 ms apart (p99 had been 4 to 14 s) | `6658775` | 505,765 | 0 | 149 | 237 |
| `headline`, the slow machine leading, three seeds | `6658775` | 443,121; 464,383; 456,867 | **1.6 to 2.1 million** | 991; 1,058; 868 | **endless** |
| `headline`, three seeds | `e8374b9` | 509,902; 509,872; 510,010 | 0 | 46; 53; 41 | **264; 178; 391** |
| `headline`, on other machines | `8283f06` | 509,856 | 0 | 31 | **176** |
| `headline`, and again while the leader lost 3.1 cores | `bba74ca` | | | 34; 139 | **148; 690** |
| [`headline`](../../docs/results/separate-machines/headline-de57eb3.json) | `de57eb3` | 509,943 | 0 | 51 | **146** |

The collapse was [a link's pace](tail.md), which filled the leader's network. Both the pace and that machine had changed before `e8374b9`, so it does not show which mattered.

**With 40,000 connections** at 100,000 a second, and 20,000 descriptors a replica, killing the leader for 15 s cost **18.3 s,** and 25,163 were shed (`e8374b9`, one run).
Two such replicas [cannot hold them all](../../docs/operations.md#sizing).

## What limits it

Sockets, and without AVX-512 signatures as well, at 8 to 9 µs each on a busy Zen 3. A request and its answer cost each side 13 µs in the kernel, and with 8,000 connections most frames
hold one voucher. On `flat` nearly all do, and the generator's own cores are full: in calm probes it was 10 to 25 ms late at p99. On `headline` they are full whenever the processor is slow.
The one virtual disk under all three replicas also has [slow half-minutes](cold-disk.md), which double the waits.
The hub's own pipeline, from a batch being cut to its receipts being signed, has a p99 of 4 to 7 ms on the Zen 5. [journal/measurements/tail.md](tail.md) has the profiles and twenty-one attempts, and
[journal/decisions/trade-offs.md](../decisions/trade-offs.md) the designs that we compared.

## Not measured

The fleet of 40 on any commit after `bba74ca`; three seeds of `all-leaves`, `flat`, `failover` or ten minutes on the last commit; replicas with a disk each on a fast network; the peers on the Zen 5.
