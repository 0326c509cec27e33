# The archive, and answering demands from it

**The problem.** A hub must be able to show any pair in any root that is pending or the newest final one: some 60 roots
by default, and more while demands hold finality. It must do so at 8 pages a block, for ever, or be frozen (R15), even if
every replica has just restarted. Its pair trees are too large to keep for any root but the newest. And each epoch's
leaves must be stored before its root is posted (R13), without receipts noticing.

Sizes in the next section are arithmetic, for 100,000 accounts, 40,000 providers, 50 million pairs and 1.3 million changed in an
epoch. [Measurements](#measured) come after.

## Where old pairs come from

| Option | Cost | Verdict |
|---|---|---|
| Trees that share unchanged nodes | An epoch's changes touch about half of all buckets, so each root is half a copy | Too large |
| An undo log in memory | 21 MB an epoch, 1.2 GB for 60, and unbounded while finality is held | Lost in a restart, so the archive is needed anyway |
| Walk back through the archive for each page | A listing's page needs ten providers, each up to 64 summaries and parts | Gigabytes for one page that costs 0.01 |
| **One walk for a batch of pages** | The same gigabytes at worst, once or twice for 256 pages | Chosen |

Deadlines allow 64 s for 256 pages, and the next walk overlaps the sending. There is one path, which the rare case of a restart
shares with the common one. The hub keeps no state for demands: the ledger says what is owed.

The same walk finds an account's pairs, which spares the state machine a list of them. Asking the state machine was the first
plan, but one page's fee would then buy 40,000 old trees, from an account whose pairs were all newer than the root.

## Writing

- **Only the leader writes,** between agreement and posting, on a background thread. Parts are named by their hashes and
  either leader's index is true, so a failover just writes again.
- **Parts of 1 MiB leave at 64 MiB/s,** because a bulk write hurt commits in earlier measurements and a paced one did not.
- **A leader checks that the epoch before is there** before it builds on it. Replicas that were wrongly given a folder
  each still write complete archives, and say what is wrong.

## The second format

The first (replaced in `d6c8f93`) had three faults. At 16 bytes a pair, 50 million would take 12 s at that pace, out of the 15 that a root has. Every 64th root
rewrote all pairs, so it would be as late, under any load. And nothing was deleted. It was never timed at that size: the 12 s is arithmetic.

| To get a large root out | Verdict |
|---|---|
| A faster pace | The pace is what protects the log, and a link to S3 may not give more |
| Write while hashing | Hides up to 5 s, but two leaders' work must be thrown away, and the bytes stay |
| A general compressor | Not tried. It would have to find again what we know: rows are sorted, and numbers small |
| **Skips and totals as varints** | Chosen: 2.6 bytes a pair on `all-leaves`. Totals grow, so expect 4 to 6 on an old hub |

The sealer packs each provider's changes while it has them sorted for the tree. So the archivist's own sort is gone, and a replica holds 107 MB between seals instead of 16 bytes a change.

| To give a walk an end | Verdict |
|---|---|
| Every pair in every 64th root | One root in 64 is 40 times the others |
| The same, written in the background between roots | The trees change under it, and a new leader must find where it stopped |
| **A sixteenth of the providers in each root,** by their number | Chosen: all roots are alike, there is no state, and what can be deleted is a subtraction |

Sixteen writes more than 64 would (3.1 million extra pairs a root, against 0.8), but a reader makes a quarter of the round trips, and the simulation lives long enough to see pruning.
The list of parts moved out of the summary, or each step back would read 4 MB to find it.

**Pruning.** Claims are cumulative, no demand names a root before the newest final one, and a freeze lands on it. So R13 needs nothing older than its cycle. The leader lists the two folders and deletes by epoch, which also
catches what a deposed leader left. It keeps 32 more roots, for readers whose news is late. Nothing is deleted while demands hold finality.

**A way to freeze an honest hub.** A batch of 256 pages of listings can name 2,560 providers, and the first reader built all their trees at once, in ordered maps, and hashed each twice.
A demander who chose the largest, in 20 pending roots, could ask for 200 million leaves in memory. Now runs stay packed, and one tree exists at a time.

## Measured

`all-leaves.toml` on a Zen 5, **one run** (`3d3c076`, seed 556664398), at 500,000 receipts a second, with the archive on the replicas' own disk:

| New leaves | Seal to root | Archived in | Parts | Seal to block |
|---|---|---|---|---|
| 40,405,262 | 5.0 s | 1.8 s | 107 MB | 7.6 s |

That count is [wrong](large-seal.md#a-mistake-in-our-figures): it is of the last root, and the one that was timed had about 33 million.
The p99 of receipts was 31 to 64 ms in the five seconds of hashing, and 51 and 52 in the two of archiving. It was 18 to 46 in the seven seconds before the seal, so **the aim of 20 ms is missed with or without a seal,** and
this run cannot show a cost of less than some 10 ms.

On one Zen 3 core, alone: sealing and packing 50 million new pairs takes 11.7 s (`--example decide`). For the reader of that time, with 49 million pairs and a cycle of 293 MB in memory:

| | Leaves hashed | Time |
|---|---|---|
| One provider that every account pays | 75,000 | 0.07 s |
| The 2,560 largest providers: a whole batch | 11.8 million | 2.7 s |
| Finding the pairs of 256 accounts | | 1.9 s |

That is 0.23 µs a leaf, against 64 s for a batch. It holds up to some 100,000 accounts for each of 2,560 providers shown. A hub where dozens of providers are each paid by a million accounts could be made to miss a deadline, and a stranger can build that shape for nothing.
The cure is to archive the node above each page of a large provider, so that an answer hashes one page and not a tree. That came next.
A real S3 store's delays are not measured.

## A stranger picks the shape

With a million accounts that each pay 50 providers, one batch could ask for 1,000 trees of a million leaves: 230 s at the rate above, against 64. Working through the cure showed two more ways,
both with a million *providers*. Finding listings compared every wanted account with every run, and kept all of a listing's rows, though one page was paid for.

| Option | Verdict |
|---|---|
| Deadlines grow with the hub's accounts | Ten lines. But accounts are free, so a liar could buy hours of silence for one fee |
| A cap on one provider's payers | A stranger fills a real provider's cap. And 2,560 providers at a cap of 131,072 are still 77 s |
| Replay each tree forward from root to root | Changing 4% of the leaves dirties most buckets, so it saves little against an attacker |
| A stored tree with pointers, read in ranges | The only one that also bounds the reading. By arithmetic some 300 MB an epoch, against 20 |
| The node above each page | 44 bytes for each page that a provider touches, which is more than its rows if they are sparse |
| **The node above each largest subtree of 1,024 leaves** | Chosen. A provider of up to 1,024 pairs stores nothing, and a million store 43 KB |

That list of nodes is the tree's *crown*. Each run carries it whole, so the newest run has the root's own. Forks now count their leaves, so the sealer gets it without visiting any.
A walk unpacks each run once, and keeps for each wanted pair only its branch. A listing keeps only its lowest rows, and meets a run by leaping over the gaps of both sides.

`--example walk` has 50 million pairs, 15 million of which change in each of 36 epochs, and 1,024 pages of listings over 20 roots. One run, on one core of a machine that was doing other work:

| Accounts | Providers | Parts | Finding the listings | Proving them | Leaves hashed |
|---|---|---|---|---|---|
| 1,000,000 | 50 | 2.7 GB | 8.3 s | 8.2 s | 10.5 million |
| 5,000 | 10,000 | 2.7 GB | 13.7 s | 3.1 s | 10.3 million |
| 50 | 1,000,000 | 3.0 GB | 19.9 s | 0.4 s | 0.5 million |

What is left is reading, which grows with what the hub itself wrote and not with any shape. So a batch is now 1,024 pages, the most that the ledger lists at once, and may take two minutes:
a demand waits for two walks at most, and two walks in 256 s keep up with 8 pages a block. The store's own speed is not in these figures.

## A leader that is cut off

Only the leader answers. So a leader that reached its fellows but not the ledger would have had its hub frozen, with two
healthy replicas looking on. We found this while choosing faults for the simulation. Letting followers answer late demands
would have put copies of the same pages in a lane of 16, and left roots unposted. Instead a leader that has not reached
the ledger and the archive for 16 s hands over to the next member in a ring. While the ledger itself is down, leadership
therefore goes round, at the price of a hand-over every 16 s.

## The auditor

- **It audits all roots at once.** In order, a hub could stall on one root's demand until it was too late to demand the next.
  At first it also reported in any order. Under load a test saw the second of two roots finish first, which could have
  called a root sound before it was compared with the one before. Challenges still go at once, but reports wait their turn.
- **It asks the ledger what each leaf must show.** The plan was to follow the hub's feed, but a page of the feed spans
  blocks without saying where they end, so an auditor that was catching up could not place a withdrawal request before or
  after a root. One new query makes it exact and stateless, for 24 bytes an account and root.
- **A payer checks its pairs, not their sum.** A root that gives its money to the wrong provider has the right sum.
- A first draft awaited the ledger inside a `select!` arm, while audits that queue for the same connection were not polled.
  That can deadlock under hundreds of demands. It was seen in reading, and the two now run side by side.

## How it was checked

The simulation's dead-hub story ran 660 seeds with no violation: some 19,000 pages answered through faults, then 353 freezes
by silence and 307 by a missed answer. Its clients left through a stand-in for the exit code, which was not written yet.
With the real one, 400 more seeds were clean too.
It can fail: posting a root that could not be archived was caught by seed 9, and a cut-off leader that stays by seed 18.
Both bugs are kept in `tests/planted`. With the second format and pruning, 500 seeds were clean. The S3 server is moto, which checks no credentials; Amazon's own has not been tried.
