# Where a store runs its commands

## The problem

[With orders](orders-in-the-log.md#speed) the embedded store kept 25,000 of a gateway's calls a second, where `2e0b9e42` kept ten times as many. One thread ran all four commands of every call, and wrote 2,100 bytes for it.
The library's p99 of 215 to 760 ms at 300,000 payments a second [had never been traced](../measurements/provider-load.md).

**The store now keeps about ten times as many calls, which is still under half of the rate of `2e0b9e42`.** A whole gateway matches that release. [The final figures](#against-2e0b9e42) are below.
The others are single runs of `store_speed DIRECTORY 1000000 2 8`, release builds without LTO, on 16 cores of a Xeon whose other work kept its load at 55 to 115.
One setting gave 60,000 and 238,000 in two builds six minutes apart, so only rows in one table compare, and only roughly.

## The roofline

SQLite writes each byte to its log, and later copies it into the main file, while nothing else can commit. Here that takes about 4 ms a megabyte, over half of it waiting for a disk of 900 MB/s.
So bytes set the limit. `2e0b9e42` logged 190 for a call, and a bare receipt takes 145. A call's four commands log 1,050, or 680 compressed, which allows 370,000 a second with no encoding and no compaction.

## Running the rules

| Option | Calls a second | Bytes written for each |
|---|---|---|
| Before, on the C library's allocator | 26,042 | 2,123 |
| A hash table of signers, boxed rows, counts in place of an index of attempts, calls changed in place, and the program's own allocator | 53,667 | 2,200 |
| That, with LZ4, and the writer dealing each commit's commands out to 8 threads | 71,991 | 1,273 |
| **Commands on their callers' threads** (4), without LZ4 | 104,254 | 2,658 |
| The same with LZ4 | 75,693 | 1,984 |

The changes of the second row were not timed apart. Bytes vary with how many compactions a short run contains.

We built the pool of threads first, because it keeps every command inside the transaction, and so needs no undoing. We expected 450,000.
But a command was made on one core, run and freed on a second, and answered from a third. The rules took about 18 µs a call, in a flat profile that we put down to cache misses, and callers idled while the pool ran.

So callers run the rules themselves, under the lock of one of 64 shards, and wait only to hear that the result is synced. We had rejected that because the cap is known only in the transaction. It is solved in three steps:

1. Each commit gives every shard 1/1024 of each hub's room. `Rows::ample_room` says how much a command could need, and the simulation checks that on every command. One that could need more runs in the writer, on exact figures. So nothing is refused that would have fitted.
2. The commit checks that bare vouchers and other processes have left the shards' sixteenth free.
3. If they have not, nobody has been answered yet. The rows are read anew from the log, and the callers run their commands again. That stalls a large store for seconds, and needs others to take nearly all of an ample room within about a second. An undo log would have cost every command.

Six minutes later, with no allocations for a command's keys and effects, and buffers that are kept between commits, 4 threads kept 166,053. The machine was quieter too, so we cannot say what that change gained.

## Writing

| With 8 threads | Calls a second | Bytes written for each |
|---|---|---|
| No LZ4 | 162,445 | 2,320 |
| LZ4 | 117,102 | 1,347 |
| and a checkpoint every 2 MiB, not 16 | 169,791, and later 198,781 | 1,360 |
| and **pages of 4 KiB**, not 2 | 238,386, and later 207,617 | 1,360 |
| Pages of 8 KiB | 228,922 | 1,382 |
| Pages of 16 KiB | 251,945 | 1,404 |

**LZ4 showed no gain in speed on this disk.** It was 30% of the writer's time, so callers now compress pieces of 4 KiB where they had been 16. We kept it for the bytes, which set the limit on a slower disk.
A quiet store writes two or three pages for each commit, so we stopped at 4 KiB.

## The library's tail

A trace of slow commits at 300,000 bare receipts a second showed two causes. Each checkpoint of 16 MiB stopped the writer for 30 to 57 ms, three times a second. And compaction took the connection again as soon as it had let go, so the writer waited for up to 152 ms.

| | p50 | p99 |
|---|---|---|
| Checkpoints of 4 MiB | 11.1 ms | 909 ms |
| and compaction in turns | 7.4 ms | 30.2 ms |
| and **checkpoints of 2 MiB** | 2.3 ms | 10.6 ms |

Taking turns with the store as it was, p99 went from 47, 50 and 54 ms to 11, 90 and 11. We did not trace the 90.
At first every process had the small checkpoints. A conversion then copied all of an old log, and the scenario that kills it at each write took 12 minutes. So only a process that takes payments has them.

Through real hubs we have no sound figure, since other work shared their cores. At 200,000 a second, p99 was 184 ms in one run and 438 in another, and 36 and 56 in the median second. `2e0b9e42` fell 8 s behind beside the second run.
At 300,000 one run ended when a hub's link shed its backlog, and another was cut off by a time limit.

## A gateway, the wallets and the commands

On one core the store is a small part of a gateway. Its threads have 16% of a request and 19% of a stream, which syncs three times for every 100 tokens. Signatures are about 10% of a request, and the rest is flat.
A request took 179 and 210 µs in two runs, against 179 and 140 at `2e0b9e42`, and 18 for nginx. With 1,000 streams a token's p99 was 240 ms against 97, for the same CPU time.

Commits 4 ms apart, and not 1, took a token from 35 to 31 µs in one run each. A lone request waits for three commits, so we left it.

`tests/interop/time_wallets.py` gave these in one run, with the tests' own records included. We changed nothing in the wallets.

| CPU of the agent, in µs | A free request | A paid one | A free token | A paid one |
|---|---|---|---|---|
| Python | 1,500 | 2,150 | 238 | 292 |
| Python, async | 1,600 | 2,550 | 368 | 415 |
| TypeScript | 2,400 | 3,600 | 165 | 235 |

On a small store `pay` took 47 ms, `accept` 93, `statement` 90, `sales` 88 and `status` 42. On a large one, reading the sales or the receipts replayed every row, which it now skips. We did not time that.

## Against 2e0b9e42

These are release builds without LTO, taking turns on 16 cores that were set aside for timing. The other 16 and the disk were busy, at loads of 60 to 280, and one program's rate varied by half.
The old examples had throw-away patches for `--requests` and for the same allocator.

### A gateway

In a profile of one core, the store's threads had 21% of a request, signatures 12% and copying memory 6%. Each request checked its two signatures in eight lanes, and its futures were copied whole at each layer.
Now requests that are ready together share a batch, large futures are boxed, a header is parsed once, and a commit asks for the disk's free room once. We did not time those four apart.

| `gate_load --streams 256 --requests 80 --only-gate` | Requests a second | CPU for each, µs | p99, ms |
|---|---|---|---|
| `2e0b9e42` | 5,151, 5,790, 5,482 | 190, 168, 178 | 94, 108, 109 |
| Before | 5,294, 3,570, 3,586 | 183, 273, 272 | 132, 168, 125 |
| With those four changes | 5,765, 4,841, 4,604 | 168, 202, 212 | 150, 120, 115 |
| **and commits 60 µs apart for each command, up to 4 ms** | 5,530, 6,984, 5,324 | 175, 137, 182 | 152, 138, 131 |

An earlier single run of "before" gave 5,775, so part of the gap was the machine's. With 200 µs for each command, 32 clients waited 12.3 ms at the median, and not 8.4.
At 60 µs commits spread out only above about 4,000 calls a second, and those clients waited 8.6, 9.0 and 16.4 ms. At `2e0b9e42` they waited 6.7, in one run.

### The store alone

| `store_speed DIRECTORY 1000000 3 8` | Calls a second | Bytes written for each |
|---|---|---|
| `2e0b9e42`, on its 4 threads | 590,559, 582,606, 603,887 | 380 |
| This release, on 8, in turns with that | 95,796, 92,880, 252,403 | 1,390 to 1,610 |
| The same minutes later, with a profiler | 262,981, 249,094 | 1,390 |
| Before the changes above, in turns with that | 257,675, 259,693 | 1,390 |
| This release, on 14 | 161,926, 236,483, 173,131, 257,239 | 1,390 |

**The old rate is not kept, and those changes gained nothing here.** We did not trace the two slow runs. The other programs of those turns were slow too, but for the old `store_speed`.
A call is four synced commands, where the old store appended one record and ran no rules. Callers spend 22 µs or more on it, in a flat profile that looks like cache misses: copying has 7%, the allocator about 10%, and nothing else 4%.
More threads do not help. The writer spends 2.4 µs on a call, which would allow 420,000 a second. So the old rate needs smaller records, which is a new format, and commands that stay on their shard's core.
One store at 250,000 a second can serve about 40 cores of gateway.

### The library

| `provider_load DIRECTORY --seconds 8 --hubs 8 --epoch-ms 3000` | Kept a second, of 300,000 | p99, ms |
|---|---|---|
| `2e0b9e42` | 172,581, 175,134, 299,728 | 6,271, 6,537, 133 |
| This release | 268,656, 299,753, 299,784 | 1,971, 26, 39 |

Nothing on this path was changed. One run before, with no root in its 8 s, had a p99 of 10 ms. So the earlier 438 ms at 200,000 a second came from shared cores, and the aim of 30 ms is met in some runs only.

## Not built

| Option | Why not |
|---|---|
| Checkpoints on a thread of their own | It would free about half of the writer's time. But SQLite does not sync the main file after a checkpoint that a commit overtakes, and still counts its pages as copied. After a failed sync, with another process keeping that count alive, they could be lost. |
| Changes that name only what changed, and signers by number | We reckon 490 bytes for 680. It is the next thing to try. |
| All of a commit's answers in one row | Each answer is an `INSERT` of its own, which takes about a third off the rate. |
| Several stores for one provider, each with some hubs | The ledger names one store, and a signer's balance spans hubs. One store alone keeps about 900,000 bare receipts a second, so checking them is the nearer limit: 18 cores for a million. |

A call's row stays in memory for ten minutes, at a reckoned 450 bytes. So memory bounds a steady rate before the log does: 27 GB at 100,000 a second, and as much again while compaction reads its copy.
