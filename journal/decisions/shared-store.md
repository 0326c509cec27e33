# One store in PostgreSQL for all of a provider's instances

## The problem

Each instance had a store of its own, and one of them held the count of exposure for the others. About 49 of the journal's bugs came from that, and three losses were easy to meet:

- When the holder's machine died, its members took payments and served none.
- A rolling deploy onto empty folders erased the payers' credit. In the scenario that now covers it, a payer paid 23,011 for work worth 11,120, where 12,000 was enough.
- A killed member kept its allowance for good, so kills used the cap up.

With one shared store an instance holds nothing. The price is that nobody sells while that store is down.

## Where the rules run

| Option | Verdict |
|---|---|
| In SQL, as stored procedures | Not built. The rules would exist twice, and the simulation would test only one copy. |
| In the instance, inside a transaction with `SELECT FOR UPDATE` | In a prototype, an instance that was paused for 3 s gave the others a p99 of 2,878 ms. |
| **In the instance, with a version for each signer, and one statement for each commit** | Chosen. The same prototype had a p99 of 9 to 16 ms. |

Versions are random, so that a signer's row can be deleted and made again without an old version becoming valid.

## Who waits for a signer

Under Zipf's law nearly every batch holds one of the busiest signers. These are single runs of `postgres_speed` with three instances: an unoptimised build and the server together on three cores of a busy machine. Each cell has calls a second, and p99.

| A batch that finds a signer locked | 24 calls at once | 1,536 at once | 24 at once, one payer |
|---|---|---|---|
| always waits, and reserves the next write if it loses | 1,369; 41 ms | 5,249; 571 ms | 687; 66 ms |
| always skips it, and tries again | 1,722; 27 ms | 7,518; 521 ms | 760; 113 ms |
| **skips it three times, and then waits and reserves** | 1,939; 21 ms | 6,443; 512 ms | 692; 54 ms |

The first was our first guess. With it, 10.4 s of the 18.4 s in `write_batch` went to waiting for signers, so the batches ran one at a time.
The second is the fastest in a flood, but an instance that is 10 ms further away loses every race for a busy signer. Among equal instances that does not show: our first test of fairness passed without any reservation, and was replaced by one with a distant instance.
A reservation lasts 50 ms and three of that instance's commits, and 2 s at most. That is the longest that a paused instance can delay one signer.

## The cap

A hub's count is one row that every payment changes. With a version on it, all instances' batches would conflict. Allowances for each instance were what lost room at every kill.
So a batch works out how much more the others may have taken with all of its own decisions still holding, and the commit checks only that bound. Payments then conflict only near the cap, and the cap is exact.
The count's body is rewritten about once an epoch. Until then the additions are rows of their own, and their sum must equal the row's total.

Sums that the database adds to, such as sales, cannot have a CRC. They have a checksum that is linear modulo a prime, so the database adds that up too.

## Commits whose answer is lost

Running the command again is safe for orders, but not for a bare voucher's receipt or a change to the count. So each connection numbers its commits, and a commit leaves its number and its outcome in a row. A repeat returns that outcome.
Three things about a synchronous standby were easy to miss:

- A repeat must write something. Otherwise it confirms a commit that the standby may lack.
- A primary that restarts shows commits that were still waiting for the standby, so each new connection writes first.
- A cancelled wait for the standby is a success with a warning. The instance treats that warning as a broken connection.

## Failover

A machine that dies closes no connection. A time limit short enough for that would also end every commit on a slow disk. So a statement that is 2 s late makes the instance try new connections to all hosts, and it waits on only if its server still answers and is still the latest primary.

A mistake, found by reading: a former primary goes on answering reads. The connection that commits found the new one, but the two that mostly read stayed behind. A retry then found no stored answer, and the watcher would have missed receipts. Now all three follow the highest timeline that any has seen, and every process that writes commits once a second.

## A full disk

Our first test raised the error from a trigger, and passed. On a disk that was really full, only the tables that had to grow failed. So an instance took its next small commit for the end of the outage, saved attempts, and sent vouchers whose receipts it might not save.
After any outage an instance now fills and empties a table of 4 MB before it takes a payment, and the test fills a real file system.

## Leases

A lease of 10 s would miss the promise of service within 10 s, so it is 6 s. An advisory lock would show a death at once, but would take a broken connection for one.
After an outage of the database every lease has ended, and the first instance back would close all the others' calls. So an instance adds its own delay in renewing to the others' leases.

## Old copies

A file has a witness on its machine. A database has these instead:

| Evidence | It catches |
|---|---|
| The server's identifier and the tables' object ids | any restored dump |
| Each connection's last commit | any step back while an instance runs |
| The position on the ledger, which an instance also records when it stops | any step back past that |

An instance that only refused the database would be restarted by its supervisor, and would then have forgotten why. So it writes the refusal into the database. The same goes for damage.
We rejected refusing every new timeline until an operator vouches for it. That would catch a restore to a point in time, but a promotion during a deploy would then stop all sales.
What is left is a copy of the server's files that is newer than the last position, with all instances killed. That is [the case of a restored machine](../bugs/stores/machine-restored-with-its-store.md).

Unlike a file, a database is not checked whole at each start, since instances start often. A row that is deleted by hand is noticed only in the count, or if a call has lost its signer.

## TLS

libpq's default is `prefer`, which trusts anybody who can answer on the address. Whoever poses as this database can give out credit, so our default is `verify-full`, except on the same machine.
PostgreSQL's manual makes a certificate that is its own authority, which rustls refuses. We accept a certificate that is itself in `sslrootcert`.

## Long use

We ran the scenario of `test_failover.py` on for 13 minutes, once. Of 30,775 calls one failed, during a fault, and the books held. From the tenth minute the calls' rows stayed near 23,500, and the answers' began to be deleted. Receipts and pairs stayed under 20 rows.

## An instance that is cut off

The check of the promises (seed 536846) found that an instance which could not reach the database held an order for 10 s: 2 until its probe, 4 for the probe, and 4 for a second try. It now makes no second try once the probe has reached no primary.

## Speed

`cargo run -p meterline-keeper --example postgres_speed -- URL INSTANCES CALLS_AT_ONCE PAYERS ANSWER_BYTES 5` measures the store alone, on an empty database, and checks the books.
Each call has four commits, and payers are drawn by Zipf's law.

| Instances | Calls at once | Payers | Answers | Calls a second | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 1 | 200,000 | none | 140 to 260 | 4 to 5 | 6 to 32 |
| 3 | 24 | 200,000 | none | 450 to 1,300 | 17 to 48 | 36 to 125 |
| 3 | 1,536 | 200,000 | none | 2,800 to 5,600 | 220 to 470 | 610 to 1,100 |
| 3 | 1,536 | 200,000 | 2 KiB | 2,200 to 4,000 | 320 to 560 | 830 to 1,400 |
| 3 | 192 | 1 | none | 1,400 to 2,100 | 75 to 130 | 220 to 280 |
| 3, with a synchronous standby | 1,536 | 200,000 | none | 1,900 to 3,300 | 390 to 660 | 950 to 1,700 |

These are the ranges of three runs of 5 s. An unoptimised build and PostgreSQL 15, with 1 GB of `shared_buffers`, shared three cores of a busy machine. No rows were old enough to be deleted.
