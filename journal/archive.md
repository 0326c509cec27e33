# The archive, and answering demands from it

**The problem.** A hub must be able to show any pair in any root that is pending or the newest final one: some 60 roots
by default, and more while demands hold finality. It must do so at 8 pages a block, for ever, or be frozen (R15), even if
every replica has just restarted. Its pair trees are too large to keep for any root but the newest. And each epoch's
leaves must be stored before its root is posted (R13), without receipts noticing.

The sizes below are arithmetic, for 100,000 accounts, 40,000 providers, 50 million pairs and 1.3 million changed in an
epoch. **Nothing here has been timed at that size,** nor has the archive's effect on the p99 of receipts.

## Where old pairs come from

| Option | Cost | Verdict |
|---|---|---|
| Trees that share unchanged nodes | An epoch's changes touch about half of all buckets, so each root is half a copy | Too large |
| An undo log in memory | 21 MB an epoch, 1.2 GB for 60, and unbounded while finality is held | Lost in a restart, so the archive is needed anyway |
| Walk back through the archive for each page | A listing's page needs ten providers, each up to 64 summaries and parts | Gigabytes for one page that costs 0.01 |
| **One walk for a batch of pages** | The same gigabytes at worst, once or twice for 256 pages | Chosen |

Deadlines allow 64 s for 256 pages, and the next walk overlaps the sending, so the worst case needs on the order of
100 MB/s from the store. There is one path, which the rare case of a restart shares with the common one. The hub keeps no
state for demands: the ledger says what is owed. A batch holds the trees of all its providers at once, which could be
gigabytes if dozens of providers were each paid by every account.

A walk ends early without hashing: totals are positive, so a party's are all found once they add up to its leaf. The same
walk finds an account's pairs, which spares the state machine a list of them. Asking the state machine was the first
plan, but one page's fee would then buy 40,000 old trees, from an account whose pairs were all newer than the root.

## Writing

- **Only the leader writes,** between agreement and posting, on a background thread. Parts are named by their hashes and
  either leader's summary is true, so a failover just writes again.
- **Parts of 1 MiB leave at 64 MiB/s,** because a bulk write hurt commits in earlier measurements and a paced one did not.
  That delays a root by 0.3 s for 1.3 million pairs, and by 12 s for 50 million.
- **Every 64th root holds every pair,** so a walk has an end. That adds 800 MB to 1.3 GB of changes. So does any root that
  changed most pairs: it is read from the trees in order, where its changes would need 800 MB to sort.
- **A leader checks that the summary before is there** before it builds on it. Replicas that were wrongly given a folder
  each still write complete archives, and say what is wrong.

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
Both bugs are kept in `tests/planted`. The S3 server is moto, which checks no credentials; Amazon's own has not been tried.
