# The flood: 40,000 providers claim from 40 hubs

**The problem.** Every provider earns at every hub in every epoch, and the ledger takes 6,000 transactions every 2 s (R10).

**What is measured.** A claim over 40 hubs of 40,000 providers is 28,409 bytes; a test pins that. One flood of 40,000 such claims, against the ledger alone, was paid in 14.6 s,
in blocks of 160 to 170 MB ([ledger-node.md](ledger-node.md)). **Every other figure here is reckoned** from that size and R10. The alternatives were not run.
A claim's envelope is 129 bytes, so a row is 707, and a claim of one row 836.

| One round, in which everyone is paid by every hub | Transactions | Blocks | Time | A full block | In all |
|---|---|---|---|---|---|
| **One claim for all hubs** | 40,000 | 6.7 | 13.3 s | 170 MB | 1.14 GB |
| A claim for each hub | 1,600,000 | 267 | 533 s | 5.0 MB | 1.34 GB |
| Staggered epochs, and a claim as each root becomes final | 1,600,000 | 267 | 533 s | 5.0 MB | 1.34 GB |
| Staggered epochs, and one claim for all hubs | 40,000 | 6.7 | 13.3 s | 170 MB | 1.14 GB |

Staggering sounds like the cure for a flood, but it moves work and removes none. With 30 s epochs, a claim for each root asks for 18 times what the ledger can do, however the roots are spread.
The roots themselves need no spreading: 40 of them are under 1% of a block, and have a lane of their own. So hubs do not agree on when to seal.

What does remove work is that claims are cumulative: one claim pays for every epoch before it, so a provider that is late, or turned away by a full queue, has nothing to catch up on.

## On a chain that limits bytes

R10 limits the count and the size of transactions, not their sum, and no public chain takes 170 MB in 2 s. Under a limit on a block's bytes, a round takes:

| Bytes in a block | One claim for all hubs | A claim for each hub |
|---|---|---|
| no limit | 13.3 s | 533 s |
| 114 MB | 20 s | 533 s |
| 32 MB | 71 s | 533 s |
| 8 MB | 284 s | 533 s |
| 2 MB | 1,136 s | 1,338 s |

So the aim of 20 s needs 114 MB blocks, and the 40-fold gain is a gain in count. Where bytes bind, it shrinks to the envelopes saved: 15%.
Such a chain would also need to reserve bytes, and not only places, for roots and deposits.

There the remedy is to claim less often. The watcher's default age is an hour. If that is what moves all 40,000 providers, and their hours are spread, they make 22 claims and 0.63 MB a block.
