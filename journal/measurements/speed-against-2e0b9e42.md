# Speed against 2e0b9e42

Do the changes to the hub, the relay and the link add up? The aims on `market.toml` were 1.5 times the highest scale that holds, and at the old highest scale a quarter of the p99 at two thirds of the CPU.
A scale holds if nothing is unserved and p99 is under 200 ms.

Release builds of `2e0b9e42` (old) and `d860b15a` (new) took turns on a 32-core AMD EPYC without AVX-512 that ran nothing else, each with its own generator.
These are all the runs, in order. None had a violation or an unserved voucher, and receipted equalled paid. Waits are in ms, and µs are of hubs, relays, validators and ledger for a receipt.

| | Scale | s | Seed | Receipts/s | p50 | p99 | Median second's p99 | Longest | Slowest root, s | µs | Cores: hubs, relays, generators | Stolen | GiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 0.6 | 60 | 1388170431 | 305,802 | 12.8 | 40.8 | 26.4 | 172 | 5.6 | 52.6 | 6.6, 6.4, 10.1 | 0 | 2.0 |
| old | 0.75 | 20 | 385651675 | 381,601 | 27.1 | 96.4 | 69.6 | 312 | 10.2 | 40.8 | 6.8, 6.8, 11.4 | 0.7 | 1.7 |
| new | 0.6 | 60 | 3582268271 | 305,762 | 10.8 | 22.0 | 19.6 | 80 | 5.5 | 49.1 | 6.1, 5.8, 7.4 | 0.3 | 2.5 |
| new | 0.96 | 20 | 499061909 | 488,731 | 18.0 | 52.5 | 42.0 | 131 | 7.7 | 34.6 | 7.2, 6.8, 9.0 | 0.1 | 2.1 |
| old | 0.6 | 60 | 3211397591 | 305,785 | 15.0 | 41.4 | 33.3 | 254 | 8.5 | 50.5 | 6.4, 6.4, 10.5 | 0.4 | 2.0 |
| old | 0.94 | 20 | 1710738800 | 476,384 | 58.0 | 1,235 | 872 | 2,128 | 12.4 | 34.7 | 7.5, 7.5, 12.2 | 0.3 | 1.8 |
| new | 0.6 | 60 | 3307413948 | 305,836 | 10.9 | 22.0 | 19.6 | 72 | 3.8 | 49.7 | 6.1, 5.8, 7.6 | 0.2 | 2.5 |
| new | 1.2 | 20 | 62572719 | 610,915 | 31.2 | 94.6 | 81.4 | 317 | 5.6 | 30.0 | 7.9, 7.2, 9.6 | 0.1 | 2.4 |
| old | 0.6 | 60 | 3545002287 | 305,824 | 26.0 | 86.3 | 72.2 | 498 | 10.3 | 47.6 | 6.1, 6.2, 10.3 | 2.7 | 2.0 |
| new | 0.6 | 60 | 2377437002 | 305,885 | 11.0 | 22.7 | 20.2 | 61 | 5.7 | 49.0 | 6.0, 5.7, 7.4 | 0.3 | 2.5 |

- We guessed that 0.6 was near the old limit. It lies between 0.75 and 0.94, so the three turns were too low to judge the aim for p99.
- The new limit was not reached. The scales that held are 1.6 times apart, but these single short runs show only a ratio above 1.27.
- The aim for CPU is missed. At 0.6, hubs and relays use about 7% less, and the ledger, which gets only idle time, uses more (1.4 to 1.5 cores, against 0.4 to 1.0).
- Most of the cores saved are the generators', which run the library's link. We have not told apart how much of the shorter waits comes from them.
- No relay collapsed. Two of the four are about a quarter busier than the others, at both commits.

## hot-hub.toml

`2e0b9e42` (old) and `69700f2e` (new) took turns on a 32-core AMD EPYC without AVX-512. Runs were shortened from 40 s to 20, with all claims.
These are all the runs, in order. None had a violation or an unserved voucher, and receipted equalled paid. Waits are in ms.

| | Scale | Seed | Receipts/s | p50 | p99 | Median second's p99 | Longest | Slowest root, s | µs: all tiers, hubs | Cores: hubs, validators, generator | Stolen | GiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 0.5 | 277551729 | 1,016,875 | 95.0 | 312.1 | 155.6 | 695 | 15.9 | 19.0, 16.5 | 16.7, 2.0, 7.4 | 0.7 | 3.0 |
| new | 0.5 | 3672193739 | 1,018,644 | 12.6 | 29.1 | 25.2 | 58 | 7.1 | 19.3, 14.6 | 14.8, 3.9, 4.0 | 0.2 | 3.7 |
| old | 0.5 | 3280997306 | 1,015,867 | 72.3 | 204.2 | 144.4 | 296 | 14.4 | 18.5, 15.9 | 16.1, 2.0, 7.5 | 0.6 | 3.0 |
| new | 0.5 | 3430594916 | 1,018,004 | 11.6 | 24.9 | 22.9 | 61 | 5.6 | 19.1, 14.3 | 14.6, 3.9, 4.0 | 0.1 | 3.7 |
| new | 0.62 | 3708925636 | 1,262,286 | 15.9 | 66.0 | 37.9 | 131 | 7.4 | 17.2, 13.5 | 16.9, 3.8, 4.1 | 0 | 4.1 |
| old | 0.5 | 766664543 | 1,012,069 | 119.5 | 333.1 | 229.4 | 583 | 16.7 | 17.8, 15.6 | 15.8, 1.9, 7.6 | 2.1 | 2.9 |
| new | 0.5 | 1248510785 | 1,018,337 | 15.6 | 37.4 | 33.0 | 83 | 7.4 | 18.7, 14.6 | 14.9, 3.4, 4.0 | 1.5 | 3.7 |

The old limit is under 0.5 and the new one at least 0.62: a ratio above 1.24. The aim of 1.5 is not shown.
Threads by name in one busy 5 s of the new commit, as total cores (and the busiest one's share of a core):

- hot-hub x0.62: intake 7.3 (59%), checker 4.9 (66%), load 4.2 (54%), machine 2.5 (76%), raft 2.4 (88%), check 1.8 (9%), memory 0.8 (28%).
- market x1.2 (`d860b15a`): load 9.5 (71%), relay 7.1 (68%), intake 3.2 (36%), checker 2.3 (40%), check 1.6 (8%), raft 1.4 (48%), machine 1.3 (35%).
  The sample also had 19 rows named `meterline`, with 14.1 cores. They would take the sum past 32, so they are probably whole processes counted again. The other sample leaves such rows out.

## watchers.toml

One whole run of `69700f2e`, seed 2340930338, on the same machine: 40,000 watchers, no violation, none unserved, receipted equalled paid.
**The lag was 341 s, against an aim of 150** (379 before the fix). 83,160 receipts a second; p50 2.8 s, p99 220 s, longest 307 s; slowest root 7.0 s; final claims 14.3 s.
The machine was full: hubs 14.3 cores, generators with the watchers 11.1, validators 3.2, ledger 2.1; 0.1 stolen. The generator was 3.4 s late at p99.

## With datagrams and idle pairs

`2e0b9e42` (old) and `bac4bf68` (new) took turns on the same kind of machine, with runs cut to 15 s. Three turns were planned, and time ran out in the second.
These are all the runs, in order, but for one of `recovery.toml` after the fifth. None in the table had a violation, and receipted equalled paid. Waits are in ms.

| | Workload | Scale | Seed | Receipts/s | Unserved | p50 | p99 | Median second's p99 | Longest | Slowest root, s | Cores: hubs, relays, validators, ledger, generators | Stolen | GiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | market | 0.75 | 3773341387 | 381,414 | 0 | 29.9 | 128.4 | 74.2 | 549 | 11.6 | 6.95, 6.91, 1.56, 0.36, 11.5 | 0.9 | 1.6 |
| old | hot-hub | 0.45 | 1179727588 | 915,420 | 0 | 16.0 | 84.7 | 67.6 | 231 | 9.4 | 16.0, 0, 2.66, 0.63, 6.8 | 0.1 | 3.0 |
| new | market | 0.75 | 1527261827 | 381,260 | 0 | 10.6 | 20.8 | 18.6 | 39 | 3.1 | 6.74, 4.73, 1.36, 1.07, 7.7 | 0.2 | 1.9 |
| new | market | 1.4 | 1338133185 | 671,931 | **304,054** | 57.3 | Endless | 7,340 | Endless | 7.6 | 8.30, 5.59, 1.72, 0.50, 9.2 | 2.1 | 2.3 |
| new | hot-hub | 0.7 | 3313462800 | 1,422,099 | 0 | 22.7 | 85.0 | 64.8 | 196 | 11.4 | 18.1, 0, 3.21, 0.43, 4.4 | 0.6 | 3.9 |
| old | market | 0.75 | 549546248 | 381,290 | 0 | 20.4 | 65.0 | 51.2 | 202 | 7.9 | 6.72, 7.16, 1.33, 0.63, 11.5 | 0.1 | 1.6 |
| old | hot-hub | 0.45 | 2819289831 | 914,480 | 0 | 22.6 | 176.6 | 69.6 | 217 | 11.0 | 15.5, 0, 2.61, 0.58, 7.0 | 1.3 | 3.0 |
| new | market | 0.75 | 1445824242 | 381,163 | 0 | 11.5 | 24.4 | 19.7 | 52 | 5.5 | 6.92, 4.83, 1.42, 1.00, 8.0 | 0.6 | 1.8 |

**`recovery.toml`, whole, at `bac4bf68`** (seed 4169028092, 0.02 cores stolen): 509,739 receipts a second, p50 20.1 ms, p99 9.5 s, the median second's p99 49.4 ms, slowest root 23.5 s, 9.2 GiB. Receipted equalled paid.
**It left 32,633 unserved, and had two violations.** One was `failover_takes_ten_seconds`, with a count of 84,828. Our script cut off the other's name.

| Fault | Outage from its start, and from its end | Longest wait | Serving again after |
|---|---|---|---|
| A follower is killed | 0, 0 | 873 ms | 9.2 s |
| All three lose power | 20.8 s, 19.8 | Endless | 6.3 s |

Until the power cut, every 4 s had 2.05 to 2.08 million receipts. From then on they had 0.03, 0.51, 3.43, 3.48, 2.57, 2.34 and 2.06 million, with no core stolen.
So [the outage of 30 s after a follower's death](../decisions/idle-pairs.md#measured) did not recur on a quiet host. One run does not show that stolen cores caused it.

## Three turns

`2e0b9e42` (old) and `b99f3861` (new), which has [larger rounds](../decisions/fixed-costs.md), took turns on the same kind of machine, with runs cut to 15 s. First 48 GiB were written and freed, so that neither paid for fresh memory.
If old held `hot-hub.toml` at 0.48, it was also tried at 0.5, and new at 0.75. Otherwise new was tried at 0.72. These are all the runs, in order. None had a violation, and receipted equalled paid.

| | Workload | Scale | Seed | Receipts/s | Unserved | p50 | p99 | Median second's p99 | Slowest root, s | µs | Cores: hubs, relays, validators, ledger, generators | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | market | 0.8 | 3870980153 | 407,068 | 0 | 36.8 | 233.3 | 182.3 | 9.7 | 39.4 | 7.00, 7.32, 1.28, 0.45, 11.8 | 0.4 |
| old | market | 0.9 | 1590401604 | 456,727 | **4,528** | 64.1 | 1,436 | 1,327 | 11.7 | 35.3 | 7.32, 7.30, 1.25, 0.24, 12.0 | 0.6 |
| old | hot-hub | 0.48 | 3398772248 | 741,344 | **3,347,042** | 725 | Endless | Endless | 12.0 | 21.7 | 13.3, 0, 2.44, 0.37, 7.6 | 3.9 |
| new | market | 0.8 | 3920324028 | 407,182 | 0 | 16.2 | 40.3 | 30.6 | 6.7 | 32.1 | 6.39, 4.53, 1.51, 0.64, 8.2 | 1.8 |
| new | market | 1.4 | 4052631563 | 648,655 | **1,098,793** | 88.3 | Endless | Endless | 9.6 | 24.8 | 7.99, 6.06, 1.66, 0.38, 9.8 | 1.5 |
| new | hot-hub | 0.72 | 4271308971 | 1,465,259 | 0 | 28.7 | 223.2 | 64.5 | 9.3 | 14.6 | 17.8, 0, 3.27, 0.38, 4.6 | 1.4 |
| old | market | 0.8 | 2600262481 | 406,364 | 0 | 35.1 | 145.5 | 106.0 | 12.1 | 38.5 | 6.92, 6.95, 1.41, 0.37, 11.7 | 0.6 |
| old | market | 0.9 | 3541885739 | 457,061 | 0 | 66.6 | 1,533 | 1,188 | 10.4 | 35.8 | 7.41, 7.26, 1.36, 0.34, 12.0 | 0.2 |
| old | hot-hub | 0.48 | 1276373508 | 977,350 | 0 | 23.7 | 100.1 | 77.3 | 10.0 | 19.8 | 16.2, 0, 2.61, 0.61, 7.2 | 0.1 |
| old | hot-hub | 0.5 | 92031164 | 1,016,545 | 0 | 22.7 | 128.8 | 87.0 | 9.5 | 19.7 | 16.6, 0, 2.62, 0.77, 7.3 | 0 |
| new | market | 0.8 | 1728166320 | 406,834 | 0 | 11.9 | 20.8 | 20.2 | 3.4 | 29.9 | 5.92, 4.25, 1.28, 0.72, 7.6 | 0 |
| new | market | 1.4 | 3135579737 | 711,855 | 0 | 23.9 | 67.8 | 47.6 | 7.8 | 23.4 | 8.45, 6.02, 1.59, 0.59, 9.9 | 0.1 |
| new | hot-hub | 0.75 | 1173385801 | 1,524,652 | 0 | 19.8 | 100.6 | 41.2 | 9.3 | 14.0 | 17.9, 0, 3.20, 0.37, 4.6 | 0.5 |
| old | market | 0.8 | 3317204847 | 406,440 | 0 | 26.8 | 94.9 | 69.1 | 9.8 | 39.7 | 7.05, 7.32, 1.37, 0.40, 11.7 | 0.2 |
| old | market | 0.9 | 2125793141 | 458,034 | 0 | 38.1 | 131.5 | 115.2 | 10.5 | 36.0 | 7.38, 7.32, 1.43, 0.36, 11.9 | 0.2 |
| old | hot-hub | 0.48 | 317078847 | 971,790 | 0 | 25.4 | 175.7 | 79.4 | 9.4 | 20.0 | 16.2, 0, 2.70, 0.62, 7.0 | 0.1 |
| old | hot-hub | 0.5 | 1659829236 | 1,019,965 | 0 | 32.0 | 176.5 | 90.6 | 11.7 | 19.3 | 16.5, 0, 2.57, 0.61, 7.2 | 0.3 |
| new | market | 0.8 | 723187277 | 406,718 | 0 | 12.3 | 22.0 | 20.6 | 3.4 | 31.3 | 6.23, 4.38, 1.40, 0.73, 7.6 | 0.1 |
| new | market | 1.4 | 1814646056 | 712,397 | 0 | 32.2 | 93.7 | 66.6 | 7.9 | 23.6 | 8.68, 5.88, 1.68, 0.55, 9.7 | 0.4 |
| new | hot-hub | 0.75 | 1095145544 | 1,523,617 | 0 | 18.3 | 55.2 | 44.3 | 9.2 | 13.9 | 17.6, 0, 3.12, 0.36, 4.5 | 0.2 |

- **We had expected old to fail at 0.5 and at 0.9.** On a quiet host it held the first twice and the second once, so those turns do not bound its limits.
- A run of 15 s holds one seal, where a long one has 1.5 in that time. That leaves out nearly 2 µs of the validators' at 0.8.
- When new failed at 1.4, datagrams fell from about 600,000 a second to 439,000, and it did not recover within the run. We did not find out why.

## Not run

`market-failover.toml`; `headline.toml`; `steady.toml` against `0ca97a7`; anything with AVX-512.
