# The flood: 40,000 providers claim from 40 hubs

**The problem.** Every provider earns at every hub in every epoch, and the ledger takes 6,000 transactions every 2 s (R10).

## Measured

`claim-flood.toml` at full size: 123 nodes and the generator on **one** 32-core machine, with 204,000 receipts a second. No run had a violation, and receipted equalled paid in each.
A root's blocks count from when it was computed, so they include its archiving.

| Run | Processor | Seed | `final_claims_s` | Roots in the next block, the second, the third | Block to every hub | Largest block |
|---|---|---|---|---|---|---|
| 1. Claimants in one task | Zen 5 | 3866125155 | 14.1 | 156, 4, 0 | 0.88 s | 156 MB |
| 2. In four, which outrun the ledger | Zen 3 | 917426718 | **27.9** | 184, 14, **2** | 1.18 s | 156 MB |
| 3. They wait for stragglers | Zen 5 | 969222647 | 16.1 | 155, 5, 0 | 1.10 s | 155 MB |
| 4. At `300dadb` | Zen 5 | 4156570264 | 16.0 | all 240 in the first two | 0.90 s | 156 MB |
| 5. The same | Zen 5 | 4013833669 | 14.2 | all 240 in the first two | 1.06 s | 156 MB |

**Run 1 was too kind.** One task fetched all proofs, at under 3,000 claims a second on that busy machine, so the queue never filled. With four it does: in run 2 claimants were turned away
316,000 times (counted by a throw-away probe), none failed, and the blocks stayed full.

**Run 2 missed, and we had not seen why it would.** The last roots landed 10 in one block and 30 in the next. Providers claimed from the first 10 at once, and then had to claim again: 84,000 transactions and not 42,000.
Whether roots straddle a block is luck, and the watcher would have done the same under a low threshold.

| Option | Verdict |
|---|---|
| Hubs seal on the same beat of the clock | Their roots still straddle a block, whenever one is slower |
| The ledger lets a claim replace its sender's queued one | A queued transaction would no longer be certain to run |
| A claimant that is turned away refreshes its claim | The 24,000 that got in are still wasted: 8 s |
| **A claim waits up to 8 s for the other hubs,** unless all already owe | Chosen, in the watcher and in the benchmark's claimants |

No root has taken three blocks in the 640 since run 2, whose two were never traced. Their clock includes archiving, on a saturated machine.

**The waits of receipts say little here.** The machine is saturated by 120 replicas that each wake and sync for a few vouchers: p99 was 296 to 482 ms, and the generator itself 90 to 178 ms late.
In run 3 the median second had a p99 of 334 ms during floods and 283 between them, with the ledger and the claimants on the same cores. At a tenth of the rate (Zen 3, seed 2139442976), where just as many proofs are served,
p99 was 20 ms, and 14 to 30 in every second, flood or not.

## Do proofs make receipts wait?

One hub on a calm Zen 5 (`300dadb`, under 0.02 cores stolen in every run): `steady` at 150,000 a second for 20 s, with epochs of 5 s. In turn, nobody claims, and all 40,000 providers claim against each root.

| | p50 ms | p99 | p99.9 |
|---|---|---|---|
| No claims | 2.37; 2.26; 2.27 | 3.90; 3.67; 3.65 | 6.3; 6.0; 7.6 |
| Claims | 2.62; 2.31; 2.25 | **5.25; 4.16; 4.34** | 11.5; 7.2; 7.8 |

So p99 was higher in all three, by 0.5 to 1.4 ms. We had expected no difference. But claims also wake the ledger, which here runs on the replicas' cores and syncs to their disk. To tell the two apart, a throw-away
claimant only fetched and checked proofs, at a pace that changed every second, in one run of 66 s (seed 398338472):

| Proofs a second | Seconds | Their median p99, ms | Quartiles | Worst |
|---|---|---|---|---|
| None | 22 | 3.63 | 3.30 to 4.47 | 12.2 |
| 3,000, which is the flood's pace at one hub | 22 | 3.96 | 3.40 to 4.79 | 7.3 |
| 40,000 | 22 | 3.63 | 3.16 to 4.06 | 10.1 |

**Serving proofs has no effect that this can show,** even at 13 times the pace. The rise above is then the rest of claiming, on a shared machine; we did not split that further. A hub at its limit was not tried.

## The alternatives

**These are reckoned, not run,** from R10 and the size of a claim. One over 40 hubs of 40,000 providers is 28,409 bytes, which a test pins. Its envelope is 129 bytes, so a row is 707, and a claim of one row 836.
The blocks above are a tenth smaller than these, because not every provider earns at every hub.

| One round, in which everyone is paid by every hub | Transactions | Blocks | Time | A full block | In all |
|---|---|---|---|---|---|
| **One claim for all hubs** | 40,000 | 6.7 | 13.3 s | 170 MB | 1.14 GB |
| A claim for each hub | 1,600,000 | 267 | 533 s | 5.0 MB | 1.34 GB |
| Staggered epochs, and a claim as each root becomes final | 1,600,000 | 267 | 533 s | 5.0 MB | 1.34 GB |
| Staggered epochs, and one claim for all hubs | 40,000 | 6.7 | 13.3 s | 170 MB | 1.14 GB |

Staggering sounds like the cure for a flood, but it moves work and removes none. With 30 s epochs, a claim for each root asks for 18 times what the ledger can do, however the roots are spread.
Run 2 shows that even a stagger of one block doubles the work of an eager claimant.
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
