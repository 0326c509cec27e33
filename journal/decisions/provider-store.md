# One store for a provider

## The problem

A gateway had two stores: a hand-written log for credit and open attempts, and an SQLite table with a row for each pair's receipt. A review reproduced these faults:

- One flipped bit in the log turned 250,000 of synced credit into 2,500, in silence. The log took any bad frame for its torn end.
- The table wrote 9 to 19 KB for each payment, and kept about 40,000 a second. Each root cost a pass over every payer that had ever paid.
- Credit belonged to an account, so it died with that account's hub. Nothing recorded sales.

We were asked for one store on an existing embedded database, for 300,000 payments a second at 500 written bytes each.

## What we measured

A throw-away driver gave three databases the natural schema. For each payment it opened an attempt, closed an earlier one, replaced one of 400,000 pairs' receipts and updated that payer's sales.
It synced once for every 1,000 payments, and ran for 15 s. Bytes are the kernel's `write_bytes`. The machine had a load of 70 on 32 cores, and a disk that others used, so trust bytes and CPU more than rates.

| Design | Payments a second | Bytes for each | CPU for each |
|---|---|---|---|
| SQLite, a row for each key | 6,000 | 12,865 | 35 µs |
| redb 5 | 15,900 | 8,193 | 32 µs |
| fjall 3, an LSM tree | 46,000 | 1,326 | 20 µs |

A B-tree writes a page for each random key. An LSM tree avoids that, but a receipt with its voucher is 470 bytes, and is written at least twice. No database could meet the aim with that schema, so we changed the schema. We did not try RocksDB for that reason.

## What we chose

**Nothing on a payment's path needs an index.** The gateway has credit in memory. Receipts are read only when a hub dies or cheats, and all but [each pair's highest](../bugs/stores/lost-answer-hides-a-short-root.md) can be dropped once a root pays for them. So each commit appends one record to a log, and compaction folds the log into a snapshot.
Two things make that record small. Neighbouring receipts share one Merkle proof, and a receipt names its attempt instead of repeating the voucher.

The log lives in SQLite, which was here already. It gives atomic commits, recovery, and locking between processes, which `statement` and `exit` need beside a running gateway. The price is that the records are opaque to SQL, and that compaction is our code.

`store_speed` offers payments at a fixed rate. Each is an attempt, a synced receipt, credit and a sale, and no root ever lands, which is compaction's worst case. It measures the store alone, with no signature checks and no HTTP.
The machine's load was between 45 and 180 on 32 cores, so the rates and latencies say little. The bytes are steady.

| Offered a second | Neighbours in a run | Kept a second | Bytes for each | Latency, p50 and p99 |
|---|---|---|---|---|
| 300,000 for 40 s, on 8 cores | 8 | 299,500 | 429 | 16 ms, 1.1 s |
| 300,000 for 30 s, on 8 cores, under a profiler and beside a build | 8 | 199,300 | 450 | it fell behind |
| 300,000 for 30 s, at a load of 95 | 8 | 263,700 | 427 | it fell behind |
| 100,000 for 12 s, at a load of up to 180 | 1 | 86,000 | 1,309 | it fell behind |
| 1,000 for 10 s | 1 | 999 | 13,099 | 4 ms, 16 ms |

So the aim for bytes is met only if receipts come in runs. Eight is what one hub's share of 300,000 a second gathers in a millisecond; we have not measured it on a real fleet.

We had not thought about restarts. The first run left 2.4 GB, which took 50 s to open while its last compaction was still running. Replay was mostly cache misses, so credit is now summed by account before it is moved to signers.
That took replay from 2.8 to 1.4 µs a payment, in single noisy runs: 1.4 GB was checked in 2 s and read in 11 s. A shorter log would open faster, and write more.

## Damage

SQLite has no checksums on pages, so every record has a CRC, and is named by another record. That was not enough. SQLite's write-ahead log has the very fault that ours had: it takes a damaged frame for the torn end, and drops all that follows.
A rollback journal has no such fault, but needs about three syncs in every commit, on the payment's path. Instead a 16-byte file beside the database holds the last synced commit. It also catches a deleted or restored file.

The test of power cuts replaces `fsync` in the test program, and builds images in which each sector is either as last synced or as last written.
We took out the sync, the mark and the checksums in turn, and a test failed each time.

## Exposure

It is two running totals, so repeating or backdating a receipt gains nothing. The design's default cap was "what was earned in the ten minutes before the newest root". The model in `crates/model` showed that a hub sets that figure by when it posts, so we use our own clock and takings, and a ceiling.

**Reserving room before a voucher is sent** would refuse every payment that cannot be served. We rejected it, because a voucher that arrives early waits 22 s, and would hold the whole cap for nothing. So the cap is checked before, and decided in the commit that saves the receipt.

At first a receipt that did not fit was still kept as evidence. But if its hub was then frozen, we would have presented it, and charged a payer that got nothing. Now it is dropped, and fetched again by the retry.

**Sharing a count.** These were reasoned, not built:

| Option | Why not |
|---|---|
| Instances gossip their totals | The cap is passed by whatever is taken between two rounds. |
| Each has a fixed part of the cap | Earnings cannot be split among instances without hearing from all, so any one that is down stops the rest. |
| Redis or PostgreSQL, asked for every payment | A round trip on every payment, and one more service to run. |
| **One instance grants allowances** | Chosen. It is exact, and off the payment's path. The holder is a single point of failure once allowances run out. |

## What we gave up

- A quiet gateway still writes a few pages for each commit. The 500 bytes hold only under load.
- A root is checked by its sum, not pair by pair. A hub can hide a shorted receipt behind a gift of the same size, which costs the provider nothing.
- Only the newest receipt of each pair and epoch survives compaction, and none survives its root. The store is no archive of receipts.
- A gateway now claims once an hour by default, not once a minute, because claims cost a fee and a stranger's payment of one unit is enough to cause one.
