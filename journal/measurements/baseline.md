# The baseline, and what others do on the same machine

**The baseline is commit `0ca97a7`:** the whole main job, on library cryptography.

The machine is a 32-core virtual AMD Zen 3 (no AVX-512) with one ext4 disk, which ran nothing else, though its
host had other tenants. Each replica had 8 cores, and the generator and ledger shared the other 8.

## `steady.toml --find-limit`

The baseline and a later commit took turns. No run had a violation, and receipted equalled paid in all that ended.

| Commit | Run | Receipts a second | p50 ms | p99 ms | CPU a receipt |
|---|---|---|---|---|---|
| `0ca97a7` | 1 | **115,553** | 6.7 | 16.8 | 127 µs |
| | 2 | stopped by our time limit, after a probe had held at 131,639 | | | |
| | 3 | 71,834 | 4.1 | 6.4 | 144 µs |
| `7a251bc` | 1 | 362,358 | 4.1 | 13.2 | 38 µs |
| | 2 | 215,273 | 3.8 | 6.3 | 49 µs |
| | 3 | 469,892 | 4.3 | 14.3 | 34 µs |

We had expected 150,000 or more of the baseline, and **it missed that here**. The expectation came from a Zen 5,
where the batch library takes 6 µs a signature; without AVX-512 it takes about 40.
[earlier-figures.md](earlier-figures.md) has a run of it on a Zen 5.

Both low figures are the search's fault. Its first probe missed narrowly (p99 of 21 and 25 ms), and it never went
above that rate again. Probes also cut the warm-up to 3 s, which ended while keys' tables were still being built.
Now they keep the workload's warm-up, and a near miss gets a second try. All figures here are from before that.

## Redis and PostgreSQL

These do the bookkeeping alone: a running total for each pair, under a deposit, synced. They check no signature,
sign no receipt and build no root, and their load is a closed loop from at most 16 connections. Servers and
clients shared 24 cores. Three runs of 8 s each; these scripts are not in this repository.

| System | Load | Updates a second | p99 ms | CPU an update |
|---|---|---|---|---|
| Redis 7.0, three copies, `WAIT 1` | 64 calls pipelined | 88,428; 91,489; 73,071 | 18 to 25 | 16 to 20 µs |
| | 100 updates a call | 118,961; 117,882; 118,713 | 23 to 25 | 14 µs |
| PostgreSQL 15, one copy | one update a transaction | 17,753; 17,377; 15,962 | 2.1 to 2.3 | 235 to 267 µs |
| | 100 a transaction | 164,988; 181,050; 168,738 | 14 to 54 | 47 to 53 µs |
| | the same, for one hot payer | 31,375; 29,212; 28,762 | 4 to 6 | 29 to 32 µs |
