# Idle pairs keep their statements in memory, and leave their signatures on the disk

## Problem

A pair cost 175 to 195 bytes of memory for ever, with its index and its leaf, and a start read 85 bytes of it. `old-hub.toml` has 200 million pairs, of which about 1% are being paid.
The aims were 16 GiB for it (at most 20), service within 15 s of a restart (at most 20), 5 GiB for a replica of `headline.toml`, and a restarted follower of `recovery.toml` serving in 4 s. [A later entry](flood-of-new-pairs.md) says which are met.

[An embedded store](checkpoint-layers.md#cold-pairs-on-disk) had been rejected, because a miss stops the deciding thread.

## What stays in memory

| Option | Bytes a pair, without its leaf | |
|---|---|---|
| Everything | 145 | As before. |
| Only the total | 17.5 in a throw-away trial, with no checksum | Not built. A repeat is answered with the pair's statement, which also enters the digest, and a new payment moves it into the retry history. So replicas would have to agree on which pairs are idle, old logs would need the old rule, a late retry would lose its receipt, and the intake would wait for the disk. |
| **All but the signature** | 38 | Chosen. No verdict needs the signature, so no rule, command or digest changes, and each replica decides by itself. |

The 38 bytes are an entry of 8, a record of about 18 in varints, and 12 of the account's index. The price against the total alone is 1 GB at 50 million pairs, and 4 GB at 200 million.
A record's checksum has only 16 bits, which fit in its entry. It is a remainder modulo a prime, so it catches any one flipped bit of a field, and misses one in 65,521 of other faults.

## Where the signatures go

| Option | |
|---|---|
| Stay in the layers of pairs | No new format. But a start would read 17 GB, which takes 9 to 11 s at the speeds that we had seen. |
| All signatures in layers of their own | After a start, validators need those of the last epoch's million pairs, in another order. That is a million scattered reads. |
| Idle rows among the active ones, with their signatures apart | Our first plan. Every pair is saved whole while it is active, so a start would still read up to one dead copy of each. |
| One file, updated in place by row number | It needs its own rules for crashes, transfers and the scrub. |
| **A second stack of layers for idle pairs, each with a twin that holds the signatures** | Chosen. They are sent and scrubbed like any layer. A folder of format 13 is just one without that stack. |

A twin is sorted by row number, in chunks of one size, so it needs no index: a query bisects it, and remembers each chunk's first row.
To merge twins, the deciding thread writes drafts that say where each signature is, and the thread that saves them fills them in.

A delta makes every changed pair active, so that a replica only ever reads its own twins. A follower that lacks over 1 GiB of them is therefore sent a whole checkpoint.

Nothing turns idle below 3 million active pairs. A pair is ready after two seals, and without that floor `headline`'s less busy pairs would come and go all the time. It also leaves a small hub able to repair every file from memory.

## What is weaker

A replica can no longer repair every layer from memory. One of several stops, and its peers rebuild it. We considered fetching only the lost signatures through the log, but a replica would have to remember across restarts which it lacks.
A lone replica goes on without them, since stopping for good would cost far more than a query that is refused. Each of those pairs is already in a posted root.

## The deciding thread

From `cargo run --release -p meterline-escrow --example decide`, on a busy virtual Xeon, with each build run beside the old one:

| | ns a voucher, before | After |
|---|---|---|
| A row's number leads to an entry, and that to its slot: one more stage of prefetching | 125 to 145 | 163 to 171 |
| With that stage inlined, and the row that it finds handed to the verdict, which had looked it up again | 129 to 186, median 168 | 151 to 194, median 170 |
| The same, at a busier time | 210 to 263, median 217 | 214 to 256, median 221 |

With 200 million pairs, a voucher for an active pair took 135 to 205 ns, and one that woke an idle pair about 400. Turning a pair idle takes this thread about 120 ns, in slices of 20 to 40 µs between commands.
The sweep of a checkpoint took 0.4 s at that size even when nothing had changed. It reads 8 bytes for each pair, where it read 4. Testing 32 entries together, without a branch, took a quarter off that at 20 million pairs.

## The benchmark

It made all resident pairs as fast as it could, so most were active at once, and [memory is never given back](memory.md). It now makes 10 million, and then in each epoch a sixth of the rest, or at least 5 million.
A hub that really gains pairs that fast needs the memory of active pairs for all of them, as in `all-leaves.toml`.

## Measured

Each figure is of one run on 32 cores of an AMD EPYC without AVX-512, with one disk for all nodes. The host took 2 to 3 cores away in the runs of `e71c9a68`. Other changes lie between the columns, so no gain is shown by itself.
We did not run `headline.toml`. `recovery.toml` has its pairs and its traffic.

| `recovery.toml` | [Before](catching-up.md#measured) | `c86011b6`: idle pairs | `e71c9a68`: a checkpoint also begins once 3 million pairs wait for it |
|---|---|---|---|
| The largest replica | 14.1 GiB | 11.1 GiB | 9.1 GiB |
| Idle pairs in the killed follower's checkpoint | | 25.6 million | 48.7 million |
| It reads and indexes in | 2.3 and 1.1 s | 0.9 and 0.8 s | 1.1 and 1.4 s |
| It serves after | 11.6 s | 15.2 s | 10.6 s |
| After the power cut, the last serves after | 11.8 s | 15.3 s | 10.7 s |

The last run had violations, and left 8.0 million vouchers unserved. The follower's death alone caused an outage of 30 s. We did not find out whether idle pairs had a part in that.

`old-hub.toml` at `e71c9a68` had no violation and left none unserved, and receipted equalled paid. But **its replica reached 35.1 GiB, and served 39.5 s after its restart.** The backlog outlasted the load, and the slowest root took 54 s.
Reading took 3.1 s, indexing 1.6, and the rest was after the restore. The checkpoint had only 110 million idle pairs, although all 200 million had been made a minute before.

## What was left

[The next step](flood-of-new-pairs.md) took up the first two.

- **Checkpoints seem to fall behind a sustained 450,000 new pairs a second.** We had reckoned with their full pace of 128 MiB/s, which would have sufficed. Each new pair is written twice, as active and as idle, and no pair is freed before a whole checkpoint is durable. So a slow checkpoint makes the next one larger.
  The other 90 million pairs would explain both the memory and the replay. We did not record the checkpoints' times, so we do not know what limited them. Two things to try are larger chunks between syncs, and a prefill that waits for checkpoints as well as for seals.
- So no run shows a hub that has had 200 million idle pairs for a while. We reckon 17 GiB for it.
- **Replay is now three quarters of a restart.** Idle pairs do not shorten it.
- By our reckoning `headline` cannot go below about 6.8 GiB this way. Its trees take 1.4 GB, the copies that a seal makes of them 1.2, and the retry history 1.2. The total alone would save only one more.
