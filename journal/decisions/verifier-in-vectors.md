# Limbs of 52 bits, and a shorter way through intake

## Problem

Signatures were over a third of a hub's CPU with AVX-512 IFMA, and two thirds with AVX2. The rest of intake took 2.2 µs a receipt, against a roofline of 0.35.

A throw-away trial had checked a signature in 0.66 of the time. It was a second verifier for IFMA alone, which only accepted. So a forgery was checked twice, its bounds were not proved, and it leaked each table that was replaced.

All figures are from a virtual Xeon with IFMA, beside builds that kept the load average between 60 and 500. Its cores were presumably sharing real ones, so **only ratios mean much.** Nothing ran on AMD, and AVX2 was forced on that Xeon.

## One verifier, not two

| Option | |
|---|---|
| Land the trial in front of the old code | Two copies of the formulas, 350 lines of raw pointers, and nothing for AVX2, validators or the building of tables |
| **Move each of its ideas under the traits that exist** | One path for all backends, under the same proof. It reached the trial's speed, with safe references to the addends |

Versions took turns in one process, on messages of 31 bytes. Payers had a skew of 0.8, one sent 19%, and 0.1% of signatures were forged. Each answer was compared with the truth. These are median µs for 150,000 keys, of which 8,192 had large tables.

| Batch | IFMA, before | The trial | **After** | AVX2, before | **After** |
|---|---|---|---|---|---|
| 256, three turns | 3.06, 3.18, 3.21 | 2.11, 2.11, 2.26 | 2.07, 2.21, 2.18 | 7.25, 7.61, 8.79 | 6.37, 6.39, 6.46 |
| 32 | 3.31 | 2.32 | 2.30 | 8.12 | 6.87 |
| 1 | 16.5 | 17.5 | 16.7 | 21.6 | 21.7 |
| 128, half of them forged | 4.34 | | 3.40 | 9.57 | 8.99 |
| 128, all forged | 4.09 | | 3.17 | 8.92 | 8.12 |

The rows of forgeries had 20,000 keys, and lack the last change below. A lone check gained nothing, and in one sitting was 5% slower with AVX2. A new key with two signatures costs 160 µs alone, 70 as one of two, and 25 as one of eight. The library takes about 130.

| Change | IFMA, of the time before it | AVX2 |
|---|---|---|
| Limbs of 52 bits; the hash and the comb's picks written in vectors; no lock on a large table. These were not timed apart | 0.73 to 0.76 | 0.89 |
| The sum is negated, and not the addend; signs are picked as masks | 0.93 | 0.96 |
| Fetches are spread between the multiplications | 0.97 by assembly. The portable fence that was kept is 2% slower than that | No change |

- **Limbs of 52 bits.** IFMA splits a product there and ignores a factor's top 12 bits, so nothing is doubled or masked. An addition of eight points has about 670 vector operations, for about 810 by count.
- **The sum's sign.** Subtracting an addend swaps two of its parts, which took 50 scalar instructions for the lanes' addresses. P - Q is -(-P + Q), so ten masked negations do instead.
- **Large tables** are freed by `crossbeam-epoch`. The lock had cost two locked writes to the key's cache line for each check, and a fifth of all checks may be one payer's. For the same reason a key's uses are counted only up to 256 a second. With two threads checking, 25,600 replacements left the process at 22 MB, as after 6,400. The gain between cores was not timed.
- **The proof** now lets a backend's limbs have any width, and high bits that mean nothing. It also covers `loose`. Side by side on a busy machine, the old proof took 121.0 s of CPU and the new one 121.5. Earlier runs of the new one took 40 to 50 s.

## What did not help

| Trial | Result |
|---|---|
| Fetching into the second-level cache only | 4 to 7% slower. In a hub, one run with the third level was 4% faster, which is within the noise |
| Fetching eight additions ahead, for four | No change |
| Spreading the fetches with no fence | No change: the compiler gathered ten of sixteen again |
| Fetching past the outer caches, so that tables do not evict the rest of intake | In a hub the rest took 0.15 µs less, and signatures 0.34 more (one run). Doing so for small tables alone was not tried |
| AVX2: limbs kept as doubles, and products in the order of columns | 227 instructions a multiplication for 256, and only 2.6% of the time. The proof would have to follow, so [it was left](../trials/signature-verifier-avx2-doubles.patch) |

**Wrong guess:** that AVX2 was short of slots for instructions. It seems short of vector ports. A product of limbs needs five operations there, and IFMA needs two for twice the lanes.

Three more were only counted. Chaining AVX2's high halves in one double saves an operation a product, and spends it on conversions. Affine additions with shared inversions would save about 6%, and bring exceptional cases that a payer can aim at. A faster inversion would save 2% of a busy hub's checks, and perhaps a quarter of a lone one.

**What stands in the way of 1.35 µs.** Additions and doublings are now 72% of a check with its tables in cache, and two thirds of an addition's operations are the multiplier's. Choosing addends takes 7%, the hash 4%, scalars 3%, the inversion 3%, and the comparison 3%. The fastest tenth of the passes took 1.85 µs here. We had no quiet core to measure on.

## Intake

One replica with one intake thread took 126,000 vouchers a second from 17 connections, which is about a thread's share of `hot-hub.toml`. These are µs a receipt, from samples of that thread.

| | Signatures | Kernel | The rest | In all |
|---|---|---|---|---|
| Before, two runs | 3.33, 3.25 | 0.38, 0.34 | 1.52, 1.54 | 5.23, 5.13 |
| The first two changes above, and branches hashed in lanes; one run, with stacks recorded | 2.84 | 0.43 | 1.60 | 4.87 |
| **After,** two runs, which also had the short record of the log | 2.50, 2.47 | 0.40, 0.41 | 1.36, 1.40 | 4.25, 4.28 |
| Through a relay at 59,000 a second, one run each: before | 3.60 | 0.43 | 1.50 | 5.53 |
| After | 2.75 | 0.54 | 1.52 | 4.81 |

So **the rest of intake gained only a tenth, and nothing that we could see through a relay.** In that last pair the whole hub took 8.6 µs before and 9.2 after, on a machine whose load changed meanwhile.

| Change | Its functions' ns a receipt, before and after |
|---|---|
| The receipts' tree is hashed in 16 lanes | 235 to 143 |
| A batch is the queue's own output, and batches that share a signature are not joined | Taking 50 to 15. All copying 127 to 80 |
| Signers lie in pages, so that fetching one ahead does not read its entry's flag | `check` 92 to 57 |
| Fetches are spread, as above | Choosing addends 381 to 126, of which some may have moved into the additions |

No function of the rest has over 110 ns. Its samples fall on first touches of memory: a batch of checks streams most of a megabyte of tables through the second-level cache, so all else starts cold in each beat. The kernel's part is a read and a write for each connection, which only a longer beat would lower.

**Not done.**

- Submissions are still decoded into a vector for each frame, and copied into the queue and the batch. Those copies take about 0.1 µs, and leaving records in the frame's buffer would let one waiting voucher hold a whole frame's memory.
- Reserving a frame's vector at its announced length would spare Borsh's doublings, but five bytes could then make a decoder allocate 64 KiB.
- A run's proof still allocates its flanks. Wake-ups are as they were.
- *A sender that has moved on.* By reading, a closed connection fails at its next answer, and its queue is dropped unchecked. Only a relay knows that one of its providers has left. Nothing was changed or measured.
