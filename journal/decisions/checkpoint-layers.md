# Checkpoints that write what changed

This replaces the first choice in [checkpoints.md](checkpoints.md), which was to write them whole.

## Problem

At 50 million pairs a checkpoint was 6.5 GB, and nine tenths of it had not changed since the last. A replica wrote about 210 bytes a receipt, and the aim was 160.
After a power cut on all three replicas there was no receipt for about 55 s, and the aim was 15 s, with 25 s as the limit.

We timed the old restore on the state machine alone, on a busy machine. Reading the rows took 17 s and indexing them 11 s, both on one thread.
A small C program showed why: the first touch of a GiB took 2.2 s on one thread, but 8 GiB took only 2.8 s on eight. The disk read at 2 to 4 GB a second.
On top of that, a start read the checkpoint twice, and replayed as much log as the checkpoint was large. Hashing the trees takes 19 s on one thread, but serving never waited for it.

**Decided for us:** a checkpoint writes what changed, a scrub finds rot, and a transfer resumes.

## What to write

The log takes about 107 bytes a receipt, which leaves 53. Under `headline` about 1.2 million pairs change in any ten seconds, and every receipt adds one statement to the retry history.
We reckoned these options on that traffic, and built only the last.

| Option | Why not |
|---|---|
| Append increments to one file, and rewrite it when it has doubled | Every increment is paid for twice: about 165 bytes. A start reads up to twice the state. |
| One base, and one file of all changes since | Each checkpoint rewrites the whole history, so they must be twice as far apart, and replay is twice as long. A table that grows is rewritten again and again. |
| Clean whichever file has the most garbage, as a log-structured file system does | Cold rows stay mixed with hot ones, and are carried along for ever. |
| Merge files on disk, as an LSM tree does | It needs a merge of sorted files, although every row is in memory already. |
| **A stack of layers for each table, compacted from memory** | Chosen. |

Each row has a stamp that names the checkpoint after its last change. A new layer takes the rows whose stamps are above those of the layers that stay.
So an increment, a merge and a whole compaction are one sweep with different bounds. One rule picks the bound: the newest layers are replaced once they are half garbage.
The hot rows then live in the top layer, new rows are written once, and history is dropped a layer at a time as it expires. The stamps cost 4 bytes of memory a pair.

Varints and differences bring a pair from 116 bytes to about 85, and a statement from 32 to 18. Without that the budget could not be met.

The replica knows nothing of rows. It keeps immutable files under the machine's labels, and a manifest that is renamed into place last.

## Restoring

The stamps also let chunks be loaded in any order, since the higher stamp wins. So eight threads read, check and decode at once, and each touches the pages that it fills.
Eight threads then build the accounts' indexes.

A start now reads the files once, because restoring is the check. The old reason for two passes was that a machine which had begun restoring had lost its genesis.
Now a restore that fails must leave a fresh machine as it was.

## The scrub

The obvious response to rot is to stop and be repaired by the peers. But the same fault can strike every replica, and stopping would throw away the only sound copies, which are in memory.
So the scrub only marks the file. The replica then writes a whole checkpoint, or purges the log past the damaged segment. That also works in a group of one.

## Transfers

The receiver says how many bytes of each layer it has. It remembers that in memory only: after a restart it could not know whether its unsynced bytes had reached the disk.
Replicas make their own layers, so a new leader also starts again. The receiver no longer paces its writes, since it confirms nothing meanwhile and the sender already yields to commits.

## Measured

`recovery.toml`, one run, with all nodes on one disk. It had no violation, and receipted equalled paid.

| | Before | Now | Aim |
|---|---|---|---|
| The outage after the power cut | about 55 s | 17.1 s | 15, and at most 25 |
| The last replica serves again after | about 55 s | 10.4 s | 10 |
| A killed follower serves again after | 21 s | 9.1 s | 5 |

After the power cut, the three replicas read their layers in 3.0 to 3.1 s and indexed them in 1.6 to 1.8. The election took 0.8 s, and replay 2.1 to 3.9 s.
The rest of the outage was the backlog of some 5 million vouchers. 67,040 vouchers were never served, and we did not find out which part of the client gave them up.

The killed follower restored in 2.9 s. It then took 5.6 s to replay the 15 s since the load began and to catch up, while it also hashed its trees and prepared its keys.
**So the aim of 5 s is missed, and replay is now the larger half.** More frequent checkpoints would shorten it, but the bytes do not allow them.
We did not try a faster replay, or indexing while the rows load.

In that run a checkpoint came about every 11 s and wrote 202 to 411 MB, once the burst of new pairs was over. By the replicas' logs they wrote 29 to 36 bytes a receipt over the run, and a usual one wrote 40.
The run's own `disk_bytes_per_receipt` is of no use, because it counts the copies that the benchmark makes in order to undo unsynced writes.
With the log's 107 bytes from an earlier measurement, that would be about 147 in all. **We have not measured the total in one run, nor the rebuild of a wiped replica at this size.**

A whole compaction is too rare for such a run. So a throw-away driver ran the escrow at a 500th of the size, with a checkpoint for each 5.3 million receipts at full size.
Each hot pair changed in nearly every interval, which is worse than `headline`'s skew. These bytes come on top of the log's:

| Traffic | Checkpoints | Whole compactions | Bytes a receipt | Most on disk, in states |
|---|---|---|---|---|
| The same hot pairs, and 0.2% new ones | 4,000 | 0 | 50.7 | 1.2 |
| The hot pairs all change within an hour | 4,000 | 0 | 49.7 | 1.4 |
| Within ten minutes | 2,000 | 1 | 50.3 | 1.9 |
| All pairs are paid evenly | 300 | 33 | 178 | 1.8 |

The last row is the price of this design. When nearly every receipt is for another pair, each row is written once as a change and once more in a compaction. Whole checkpoints cost about 107 there.

## What went wrong

- We left room for 128 spare log files, which suited checkpoints of 8 GiB. After a burst they kept 3 GB on each disk for nothing, and the first measurement ran out of space. There are now 24.
- The simulation broke only 38 transfers in 900 seeds at a point from which they could resume. It now has an episode for that.
- With a tiny state, a leader purged the log after a checkpoint before a distant receiver's link had opened, and sent it one checkpoint after another. That was so before layers too. The leader now keeps up to 256 MiB for such a follower.
- Our first planted bug for a layer that is removed too early was harmless, since the next manifest listed the layer again before anything removed it.

## Cold pairs on disk

Holding only hot pairs in memory would make a start nearly instant, and let a hub hold 500 million pairs. A throw-away driver timed two embedded stores by themselves, not inside the escrow.
Each had 10 million rows of 80 bytes and a cache of 64 MiB, on a busy machine.

| | redb 2 (a B-tree) | fjall 2 (an LSM tree) | In memory |
|---|---|---|---|
| A pair that must come from the disk, mean and p99 | 193 and 1,245 µs | 132 and 394 µs | 0.4 µs for the whole verdict |
| A pair that does not exist yet | 157 µs | 1.8 µs | 0.5 µs |
| A pair in the page cache | 6.1 µs | 12.8 µs | |
| Bytes written for each scattered row that is written back | 3,392 | 589 | 85 to 180 |

One thread decides every voucher, so 5,000 to 8,000 cold pairs a second would stop a hub, and any payer with old pairs could send those. Fetching rows before their vouchers enter the log would hide the wait on the
proposer, but not on the other replicas or in replay. Writing back costs several times what layers do. And the trees would still hold every leaf in memory. **Not adopted,** so 500 million pairs in 32 GiB is not shown.
