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
