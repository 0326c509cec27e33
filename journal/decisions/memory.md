# Fresh memory is slow, and freed memory must stay

## Problem

Nothing in the escrow grows by doubling, and yet its slowest batch of 64 vouchers took 8 to 18 ms. In a
running hub the state machine's thread stopped for 4 ms or more about twenty times a second, over three
replicas. The profile showed the kernel clearing pages. A small C program then showed that on these virtual
machines the first touch of a gigabyte costs 1.3 to 2.1 s, and that with huge pages it comes in
lumps: 1,157 of 1,536 took over 1 ms, and the worst 11.

The allocator (mimalloc) asks for huge pages, and gives memory back a second after it is freed. So a hub paid
that price again and again.

## What we tried

Single runs of 11 s on `steady.toml`. First on a Zen 3, at 500,000 a second, with an experimental build
that checked one signature in ten so as not to be limited by them:

| | p50 ms | p99 | max | Stalls of the state machine |
|---|---|---|---|---|
| As it comes | 7.5 | 37.6 | 120 | 222 |
| **Never give memory back** | 6.0 | 11.2 | 47 | 1 |
| That, and no huge pages | 6.2 | 13.5 | 35 | 0 |

Then on a Zen 5, where a first touch costs more, with every signature checked and no memory given back:

| | Receipts a second | p50 ms | p99 | max | CPU a receipt | Stalls |
|---|---|---|---|---|---|---|
| No huge pages | 500,000 | 4.1 | 48.2 | 105 | 25.0 µs | 0 |
| **Huge pages, touched ahead** | 500,000 | 3.9 | 12.4 | 28 | 23.1 µs | 52 |
| No huge pages, touched ahead, 4 intake threads for 6 | 500,000 | 3.5 | 12.6 | 51 | 18.8 µs | 0 |
| Huge pages (other work may have been running) | 1,000,000 | 60 | 3,232 | 4,391 | | 500 |
| **Huge pages, touched ahead** | 1,000,000 | 11.5 | 126 | 272 | 12.5 µs | 148 |
| No huge pages | 1,000,000 | 12.0 | 48.5 | 91 | 15.3 µs | 1 |

"Touched ahead" is a background thread that five times a second allocates some memory, touches it and
frees it, so that the next callers find it ready (`cli::memory`).

## Choice, and what is not settled

Memory is never given back: that gain is large and its cause is plain. The price is that a replica stays at
its peak size.

We kept huge pages and touch ahead, because that had the best tail at the target rate, and 50 million pairs
should suffer most from small pages. But these are single runs on a noisy host, we did not try small pages
at that size, and at a million a second they were better. We had expected touching ahead to remove all the
faults on the state machine's thread. It removed two thirds; we do not know where the rest come from.
We [found out later](../measurements/tail.md#what-we-tried): half of the allocator's memory was never touched.

## A small node under a flood

An attack on the listener grew a hub by 320 MiB, which is its test's limit. Its size rose in steps of 32 MiB, long after its buffers were full.
That is the allocator's run, and we take it that each size of allocation was given a run that had been touched whole.
Touching ahead began at 155 MiB. A small hub used to start at 95, and the retry history's larger index had put it at 155.
Forgeries also earned their keys large tables, and building the base point's took about 30 MiB, which were never given back.

Now only a process of 512 MiB touches ahead, only true signatures count towards a table, and tables are finished in pieces. The three were measured only together.
This is the most that a hub grew by, in MiB, in one run each on 16 cores:

| Attack | `2e0b9e42`, release build | Before, debug build | After, debug build |
|---|---|---|---|
| Free identities | 163 | 253 | 119 |
| Replays and junk | 181 | | 137 |
| Callers who take no replies | 170 | | 135 |
| Connections that fill their queues once | 107 | | 58 |
| Idle connections | 24 | | 17 |
| Strangers | 23 | | 18 |

In all eight attacks, no relay, validator or replica of the ledger grew by over 7 MiB more than the largest of its kind at `2e0b9e42`.
