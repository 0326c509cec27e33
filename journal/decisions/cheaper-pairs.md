# A changed pair costs validators and seals less

## The problem

At twice `market.toml`'s rate, the 2 to 4 s after each seal had a p99 of 390 to 600 ms, against 50 in the other seconds, and a root took 7.4 to 9.3 s to reach a block. Each epoch changes 1.2 million pairs. Three replicas hash them, and four validators check and hash them, in the time that the load leaves.

This is where a validator's workers spent their time, by `perf`, on `market.toml` with 400 senders at 0.15 of its rate:

| Work | Share |
|---|---|
| Adding points into buckets | 25% |
| The square root that decodes each R | 21% |
| SHA-256: the trees, and the seed of the batch's weights | 13% |
| Sorting points into buckets | 9% |
| Moving single lanes in and out of vectors while decoding | 5% |
| The rest, of which nothing has over 3% | 27% |

SHA-256 was half of a replica's sealing.

## What was changed

Each figure is a thread's CPU time in µs, from a throw-away driver that ran the old and the new code in turn. The machine was a virtual Xeon with IFMA, kept full by compilers, so all figures are high. Both sides have the verifier's limbs of 52 bits.

| For one signature, 16 for each key. The median of 41 turns | Before | After |
|---|---|---|
| A frame of 4,096, IFMA | 2.30 | 1.84 |
| The same, AVX2 | 4.72 | 4.37 |
| 64, IFMA | 7.4 | 7.2 |
| 4, as at the ledger, IFMA | 65 | 67 |

Those three changes were timed only together:

- **Each lane goes through its buckets at its own pace.** Eight lanes used to wait for the fullest, which by our count is 28% more steps at 32 points a bucket. Now a lane's running sum is copied out when its bucket ends, and the copies are added up afterwards. A step is eight numbers of 32 bits, where it was eight pointers and eight flags.
- **Two square roots go side by side,** since each squaring waits for the last. That had [gained nothing](cheaper-roots.md) on a Zen 5, with the earlier limbs.
- **Decoding selects by multiplying** with 1, 0 or the root of -1, and takes no lane out of its vector for that.

Our first form copied a lane out at the end of every bucket, empty or not. A batch of four then took 100 µs a signature.

| For one changed leaf, with the last root kept. The median of 7 turns | Before | After |
|---|---|---|
| 3,000 trees of 1,250 leaves, of which 2% change | 2.66 | 2.01 |
| 20,000 trees whose sizes follow Zipf's law, of which 85% change | 0.32 | 0.23 |

**An update changes the shape first, and hashes afterwards.** It lists the stale nodes of many trees by their height, and each level is hashed in sixteen lanes. A plan is run at 2,048 nodes, while its buckets are still in the cache. No root, proof or stored byte changes.

**Without AVX-512 that was a loss at first.** With the lanes switched off on the same Xeon, the two cases went from 3.05 to 3.36, and from 0.36 to 0.40, since the plan costs something and bought nothing. Such a processor now hashes two inputs side by side, with its instructions for SHA. That gave 2.61 for 2.84, and 0.33 for 0.33. We have not timed it on AMD. A processor that has neither, such as an ARM, still pays for the plan.

## The deciding thread

A profile of `hot-hub.toml`, at a tenth of its rate and with its pairs all new, gave these shares of that thread:

| Work | Share | What was done |
|---|---|---|
| Appending to the epoch's changes and to the tables | 10% | The end of a page is fetched ahead, as the history's already was |
| Reading vouchers for validators | 9% | It fetches 64 pairs ahead, and grows no list |
| Counting rates and exposure | 9% at most | Left. To wake another thread for a batch of 64 would cost more than that batch's counting. Larger batches need a timer, and a replay needs the counts in order with the log's pages of rates |
| Encoding checkpoints | Too little to show in that short run | Left. A row must be copied before it changes anyway, and that costs nearly what encoding does |

So **the thread still does more than decide,** and it was not split.

## Weighed and not built

| Option | Why not |
|---|---|
| Seed the weights from each challenge and s, and not from the whole check | It halves that hashing, which is about 4% of a signature. It also changes the argument for the batch's soundness |
| Weights with 13 digits among 31 places, for 16 | As many weights, for a fifth fewer additions. The same objection |
| Weights that are chosen to fill the buckets evenly | They are not independent, so the bound of 2^-127 would need a new proof |
| Frames of 12,000 pairs | Once lanes no longer wait, they save about 5% of the additions |
