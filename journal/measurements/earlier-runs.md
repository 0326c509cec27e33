# Earlier runs on one machine

These are of commits up to `80a62b0`. [performance.md](../../docs/performance.md) has the present figures, and [earlier-figures.md](earlier-figures.md) describes the machines.

## A Zen 3, without AVX-512

`steady` at 550,000 a second, cut to 15 s, with two commits taking turns on fresh seeds. None was unserved, and at most 0.4 cores were stolen.

| | p50 ms | p99 | max | CPU a receipt, µs |
|---|---|---|---|---|
| `a3e722b`, before [the work on the tail](tail.md) | 8.1; 6.3; 6.7 | 2,589; 30; 821 | 3,973; 61; 1,067 | 32.4; 32.2; 32.3 |
| `80a62b0` | 10.5; 9.8; 12.0 | **25.5; 24.0; 29.1** | 44; 56; 61 | 29.6; 29.6; 29.2 |

So the hub no longer falls behind on its busiest thread, and **the median is 3 to 4 ms worse.** Frames are held back sooner, and large batches
go to another thread and back; it was mostly the first. The other rows have one run each:

| Workload | Receipts a second | p50 ms | p99 | p99.9 | max | Against the aim |
|---|---|---|---|---|---|---|
| `headline` | 509,932 | 21 | 74 | 112 | 182 | None unserved, 9.92 GiB, roots in a block within 3.6 s, 33 µs a receipt. **Waits missed** |
| `overload`, the crowd | 400,000 offered | 5.6 | 43 | 62 | 110 | None unserved, 2.2 GiB. **Wait missed** |
| `overload-shared`, the crowd | 400,000 offered | 7.3 | 212 | 672 | 984 | None unserved, 2.2 GiB. **Wait missed** |
| Those two at `b88d554`, before [a fix](../decisions/fairness.md#6-two-seconds-behind) | | 5.3; 6.5 | 118; 249 | | | **319 and 3,738 unserved** |

Earlier, `--find-limit` gave 215,273, 362,358 and 469,892 at `7a251bc`, against 71,834 and 115,553 for the baseline (`0ca97a7`), taking turns.
Redis with three copies did 119,000 updates a second, and PostgreSQL 169,000, checking no signature. [journal/measurements/baseline.md](baseline.md)
has every run. With the portable verifier forced, a short run at 200,000 a second had a p99 of 26 ms, at 68 µs a receipt.

## A Zen 5, with AVX-512 IFMA

Each row is one run. The reports are in
[one-machine](../../docs/results/one-machine).

| Workload | Commit | Cores stolen | Receipts a second | p50 ms | p99 | p99.9 | max | CPU a receipt | Against the aim |
|---|---|---|---|---|---|---|---|---|---|
| `headline` | `b88d554` | 14.3 | 509,211 | 176 | 637 | 942 | 1,191 | 17.0 µs | None unserved, roots within 6.1 s. **Waits missed, and 10.02 GiB** |
| | `b88d554` | 13.9 | 510,082 | 148 | 487 | 2,000 | 2,425 | 17.1 µs | None unserved, 9.99 GiB. **Waits missed** |
| | `d768843` | | 509,769 | 11.1 | 69 | 102 | 182 | 25.8 µs | None unserved, 9.9 GiB. **Waits missed** |
| `steady` × 2 | `b88d554` | 10.2 | 985,590 | 101 | 3,064 | 4,923 | 5,169 | 10.6 µs | **Missed** |
| | `b88d554` | 15.4 | 903,188 | 202 | endless | | | 9.5 µs | **Missed** |
| | `d768843` | | 999,677 | 9.5 | 43 | 80 | 217 | 13.3 µs | Rate and CPU met. **Wait missed** |
| `steady` × 1.3 | `d768843` | | 649,827 | 4.6 | 21.5 | 31 | 56 | 17.6 µs | |
| `steady --find-limit` | `d768843` | | 321,079 | 3.4 | 10.9 | 21 | 49 | 25.9 µs | **Missed.** The search was [flawed](baseline.md) |
| `steady` × 0.01, three runs | `4d721cb` | 8.2 to 9.5 | 5,000 | 16.9; 19.7; 20.3 | 50; 55; 56 | | 107 | | **Missed** on the starved host |
| | `d768843` | | 5,004 | 1.5 | 3.2 | 6.2 | 12 | | Met: p50 within 2 ms |
| `flat` | `d768843` | | 499,567 | 53 | 138 | 190 | 278 | 26.1 µs | **Missed** |
| `overload`, the crowd | `d768843` | | 400,114 | 4.3 | 32 | 53 | 98 | | None unserved. **Wait missed** |
| `steady` × 0.7 | baseline | | 349,870 | 4.0 | 17.2 | 37 | 76 | 38.5 µs | The only rate tried here, so not its limit |

While the host was calm, experimental builds between those two commits did much better in runs of 6 s. `steady` × 2 had a p99 of 15 to 17 ms at 13 to 14 µs, and `headline`
without its resident pairs 4 to 13 ms. With 0.4 and 1.0 cores stolen, two whole runs of `headline` on such builds had 44 and 61 ms. None of those meets a row:
they are short, or missed. [journal/measurements/tail.md](tail.md) has them, with the worse ones.

## Recovery

Outages are in seconds. `failover` at `b88d554`, the longest outage from each fault's start or end:

| Machine, and cores stolen | Rate | Leader killed | Frozen | Cut off | Slow disk | Follower wiped | Leader rewound | Other faults | Unserved |
|---|---|---|---|---|---|---|---|---|---|
| Zen 3, 0.1 | half | 0 | 0.1 | 0 | 0 | 0 | 0 | 0.4 | 0 |
| Zen 3, 0.0 | full | 1.4 | **6.1** | 1.5 | 0 | 0 | 0.8 | 1.1 | **1,534** |
| Zen 5, 13.6 | full | **10.9** | **69** | **49** | **29** | **109** | **78** | **43** | **5,092,919** |
| Zen 5, 12.8 | full | **4.3** | **56** | **36** | **15** | **54** | **22** | 2.4 | **953,939** |

So the 3 s held at a rate that two replicas carried with room to spare, and **were missed at the full rate.** The 1,534 were probably shed by the
[fault in holding back](../decisions/fairness.md#6-two-seconds-behind) that was fixed afterwards. The starved Zen 5 could not keep up even without a
fault. In its first run the wiped replica had not been rebuilt when the next disk was lost, and the hub rightly served nobody for about 15 s.

All that follows came before the last change to the [pace of catching up](../decisions/returning.md), `4e94164`.

**`failover` at its full rate missed its 3 s in all three of these runs,** on the Zen 5. During the last two, the machine's host took up to 20
of its 32 cores, and p99 in the second was 250 ms before any fault. The first had no such probe, and its one miss is not explained.

| Seed | Leader killed | Frozen | Cut off | Slow disk | Follower wiped | Leader rewound | Other faults | Unserved |
|---|---|---|---|---|---|---|---|---|
| 911448250 | 0 | 0.1 | 0.3, and **8.6** on its return | 0 | 0 | 0 | 0.5 | 0 |
| The same, cut short | 1.8 | **6.3** | **12.3** | 0 | | | **endless** | 849,285 |
| 2297411922 | **3.3**, and **8.4** | **14.4** | 2.4 | 0 | **endless** | **endless** | **endless** | 6,797,272 |

In the first, two replicas carried the full rate while the third was dead. The second had the first four faults, and then all three
replicas killed for 2 s; it ended 20 s later, before they had caught up. In the last, the wiped replica had not been rebuilt when the
next disk was lost, which is why the pace was changed.

## Through relays, at `f3225d2`

These runs are of `market.toml` on rented virtual machines: 8 cores for each replica, and 4 for each relay and each generator. Every voucher is priced, and each sender has its own socket.
One hub had 8 relays, and four hubs had 24. All are of `f3225d2`, in one sitting, in this order. **No run had a violation or an unserved voucher, and in each, receipted equalled paid.**

| Hubs | Senders | Way | Receipts/s | p50 ms | p99 | Median second's p99 | Most cores stolen from a replica | CPU µs a receipt: replicas and relays, + generators |
|---|---|---|---|---|---|---|---|---|
| 4 | 40,000 | relays, [three faults](../../docs/results/separate-machines/market-4-f3225d2.json) | 2,039,723 | 24 | 210 | 76 | 2.0 | 18.8 + 19.3 |
| 4 | 64 | direct, [the control](../../docs/results/separate-machines/market-4-control-f3225d2.json) | 2,040,230 | 16 | 131 | 107 | 2.9 | 10.6 + 10.3 |
| 1 | 40,000 | relays | 509,845 | 35 | 123 | 103 | 2.0 | 19.3 + 21.4 |
| 1 | 64 | direct, the control | 509,686 | 11 | 29 | 22 | 0.6 | 11.3 + 15.8 |
| 1 | 8,000 | direct | 510,090 | 108 | 1,660 | 240 | 2.0 | 11.0 + 21.2 |
| 1 | 8,000 | relays | 509,731 | 30 | 107 | 79 | 2.3 | 17.9 + 19.5 |
| 1 | 1,000 | direct | 510,904 | 27 | 159 | 69 | 1.5 | 11.2 + 18.8 |
| 1 | 1,000 | relays | 509,476 | 29 | 88 | 69 | 1.8 | 15.1 + 14.1 |
| 4 | 40,000 | relays | 2,039,320 | 34 | 121 | 111 | 3.3 | 18.6 + 18.9 |
| 4 | 40,000 | relays, [three faults](../../docs/results/separate-machines/market-4-second.json) | 2,038,273 | 34 | 223 | 136 | 2.7 | 18.1 + 18.8 |

The three faults were a leader killed, a relay killed and a relay paused. No outage was over 0.6 s, and no voucher waited over 1.8 s.

**The machines' hosts took up to 3.3 of a replica's 8 cores, and latency followed that more than anything that we varied.** So single rows cannot be compared closely. In an earlier sitting on calmer machines,
one hub had a median second's p99 of 44 ms through relays, against 35 for the control. The aim is at most 10 ms above the control for one hub, and 25 for four. It was met in that pair and with four hubs, and missed by far in the pair above.
[The journal](../decisions/relays.md#measured) has the earlier runs. The relay's fair queue is newer than all these runs.
