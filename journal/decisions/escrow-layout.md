# How the escrow holds 50 million pairs

## Problem

One thread decides every voucher, so anything that stops it stops the hub, and the budget for the
slowest 1% is 20 ms. Earlier measurements: one hash map stalled for 7 to 14 s on its way to 50 million
entries, and lookups that did not overlap their cache misses took 1,000 to 1,750 ns against 100 to 300.
Four things need the whole state without stopping: growth, seals, checkpoints and retries.

## Growth

Rows lie in pages and never move. Each account has its own small hash table from provider to row, so
the largest table that can ever be rehashed has one entry for each provider. Before deciding a stride
of 64 vouchers, the escrow reads their accounts, then their table slots, then their rows, so that
misses overlap. That needs no prefetch instruction, and so no `unsafe`.

## Seals

| Considered | Why not |
|---|---|
| Copy-on-write pages | Traffic is scattered, so every page is copied in every epoch: twice the memory |
| Hand over a journal of all vouchers | 500,000 a second for a 110 s epoch, to find a million changed leaves |
| Hand over a list of changed rows, and read them bit by bit | Needs the state machine's thread for seconds after each seal |
| **Keep the changed values in a list as they change** | Chosen. One more write a voucher, and a seal moves two pointers |

## Checkpoints

A sweep saves rows between commands. A row that is about to change before the sweep has reached it is
saved first, out of turn, so the checkpoint is of one instant, and restoring takes rows in any order.

We meant to write incremental checkpoints, and worked out that they would gain little. Most of what
changes between two checkpoints is the retry history, which is new each time. By our arithmetic, at
500,000 vouchers a second and 50 million pairs, deltas with periodic compaction write about 50 MB/s,
and so does a whole checkpoint each time that the log outgrows the last one. The whole one is a single
file, and is also the snapshot that a peer is sent.

## Retries (R4)

A retry must get its original statement after its pair has moved on, for longer than a failover lasts:
some ten million statements. They must be replicated state, or the answer would depend on which
replica was asked.

| Considered | Why not |
|---|---|
| A hash map by attempt id | Needs a removal for each insertion, and a second cache miss |
| A chain through each pair's statements | Free to write, but a payer can make one chain millions long, and then send low vouchers |
| That chain with skip pointers | Bounded, but reads old records on every write |
| **A ring, with hash chains that run backwards in time** | Chosen. One scattered write, nothing to remove, and a secret seed keeps chains short |

The horizon counts statements, not seconds, since the state machine has no clock. The default of
16.7 million is 33 s at 500,000 a second, and 8 s at 2,000,000: raise it for a hub that fast.

## Measured

`cargo run --release -p meterline-escrow --example decide [PAIRS]`, one run each on a Zen 5 that was
doing other work. "Old pairs" are 20 million vouchers spread evenly over 1.2 million pairs.

| | 1.2 million pairs | 50 million | 1.2 million, without reading ahead |
|---|---|---|---|
| A voucher for an old pair | 307 ns | 396 ns | 765 ns |
| A voucher for a new pair | 182 ns | 533 ns | 623 ns |
| The seal itself | 1.5 µs | 8 µs | |
| Beginning a checkpoint | 72 µs | 481 µs | |
| Encoding it | 681 MB in 0.15 s | 6,147 MB in 1.4 s | |
| The slowest batch of 64 | 8 ms | 18 ms | 19 ms |

A second run of the first column gave 470 ns, so reading ahead gains between 1.6 and 2.5 times.
The last row was a surprise, since nothing here doubles. It is the kernel, clearing a fresh huge page:
see [memory.md](memory.md).
