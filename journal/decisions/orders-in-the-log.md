# Orders in the embedded store

## The problem

The rules of selling run on one signer's rows, and need a commit that holds their changes, a receipt, an addition to the hub's count and a sale, or none of them.
The default store had to run them with no set-up. It had to keep its checksums, mark, witness and position, the exact cap among processes that share the file, and the library's speed.

## What we chose

- **Rows in memory, changes in the log** (format 11). One process sells, under a lock on the file `-lock`. Every other instance id is then dead, so there is no lease.
- **The writer runs each command inside its transaction.** It has just read the hub's takings there, so the cap is exact beside `accept` in another process.
- **A command that changes nothing writes and syncs nothing.** Its reply still passes through the syncer, so it follows every commit that it read. A confirmation waits up to 50 ms for somebody else's sync.
- **Answers are in a table of their own,** with an index in memory, up to 1 GiB. One that is damaged counts as dropped.
- **Bare vouchers keep their recovery,** for one store. The log notes whether a receipt's whole step was taken, by an order too, so a replay of an order's voucher finds no gap.
  Other revenue can lie on both sides of a leaf, so recovery waits for a root above it.
- **At a frozen hub, presented receipts make room,** or money over the cap would never become credit. Once the hub is retired, the limit is what it has paid, with no cap on top.

Holders, members, allowances, saved tallies and handovers are deleted.

## What we did not build

These were reasoned about, and not measured.

| Option | Why not |
|---|---|
| Run commands on their callers' threads, in a sharded table | It would use all cores. But the cap is known only in the transaction, so a command that turned out not to fit would have to be undone, with all that had read it. |
| Log commands in place of changed rows | The log would be smaller, but every later release would have to replay it by this release's rules. |
| Answers in the log | Each compaction and each read of receipts would read them all. |

## Speed

`store_speed DIRECTORY 1000000 5 8 [bare]`, old and new alternately, on three cores of a machine with a load of about 100. Both are development builds (`opt-level = 1`), so only the ratios mean much.
The old program is that of `2e0b9e42`, with a throw-away patch for `bare` and for the same order of payers. The load fell during the first six runs.

| | Payments a second | Bytes written for each |
|---|---|---|
| The library's payment, before | 137,009, 208,151, 244,193 | 592, 525, 507 |
| The library's payment, after | 212,383, 280,806, 377,929 | 362, 443, 355 |
| A gateway's call, before | 145,366, 130,634, 146,027 | 386, 381, 374 |
| A gateway's call, after | **11,762, 11,429, 10,015** | 3,348, 2,461, 2,597 |

The library is no slower. We claim no gain, since nothing on its path was made faster, and runs this short differ in how many compactions they contain.

**A gateway's call is about twelve times slower in the store.** The old program waited for one sync and ran no rules, since the gateway did that. The new one runs four commands, and waits for each.
Runs this short also consist mostly of first calls, which allocate their signers' rows.

We guessed wrong by a wide margin. An earlier measurement, optimised and with stand-in records, had 131,000 to 157,000 orders a second at 690 bytes. The real rules log the whole balance, pair and call each time that one changes.
In a profile of 10 s the writer had 41% of the samples. Copying memory was 22% of its share, comparing keys and searching trees about 25%, and allocation and page faults 14%.

The writer is one thread, so it bounds one store. A hash table of signers and smaller changes are the first things to try.

Release builds confirm it. These are `store_speed DIRECTORY 1000000 4 8`, taking turns on 32 cores that ran nothing else:

| A gateway's call | A second | Bytes written for each |
|---|---|---|
| Before | 348,923, 331,647, 255,891 | 374, 371, 374 |
| After | **25,599, 24,663, 26,933** | 2,103, 2,063, 2,180 |

What that costs a whole gateway is not measured: the runs of `gate_load` beside these were given too little time to finish.

[The next entry](store-speed.md) moves the commands to their callers' threads after all, and measures a gateway.
