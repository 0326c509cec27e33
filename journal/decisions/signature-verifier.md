# Several signatures at once, with a table for each key

**The problem.** Every voucher's signature is checked (R1). At a million vouchers a second, each
microsecond of checking is a core, out of a budget of 8 to 15 for everything. The baseline used the
fastest library, `commonware-cryptography-curve25519`. It has three faults for us: it is only fast
on batches larger than a quiet hub has, one forgery makes a whole batch be checked again one by
one, and it cannot use the fact that a hub knows its payers' keys in advance.

## The candidates

Microseconds a signature, hashing included: one thread, 75,000 keys in random order, messages of 31
bytes, from `cargo run --release -p meterline-verify --example compare`. The machine was a shared
Zen 5 with builds running, where the same code varied by up to 2 times. Ranges span three runs; the
baseline was run once, with the same program.

| Verifier | Forged | Batch of 1 | 8 | 24 | 64 | 512 |
|---|---|---|---|---|---|---|
| commonware (baseline) | none | 17.6 | 17.2 | 6.8 | 7.0 | 4.4 |
| | 1% | 16.4 | 10.5 | 16.7 | 17.1 | 21.7 |
| | 50% | 16.5 | 26.2 | 21.9 | 21.5 | 23.8 |
| **ours**, on AVX-512 IFMA | none | 11-18 | 1.8-2.4 | 1.6-2.7 | 1.9-3.2 | 1.5-2.2 |
| | 1% | 12-15 | 1.7-1.8 | 1.6-1.8 | 1.5-1.9 | 1.5-1.9 |
| | 50% | 15-18 | 2.2-2.6 | 2.1-2.6 | 2.0-2.7 | 2.0-2.1 |
| `ed25519-zebra` on AVX2 (the fallback) | none | 39-41 | 22-35 | 19-30 | 18-29 | 17-24 |
| | 1% | 39-62 | 24-40 | 28-45 | 36-50 | 55-69 |
| | 50% | 46-53 | 59-72 | 59-81 | 69-93 | 54-64 |

With the machine nearly idle, ours took 1.3 µs in batches of 64. It pays for eight lanes even when
they are empty, yet a lone signature is no slower than in either library.

The fallback is zebra and not commonware, because without IFMA commonware was the slower of the two
(earlier measurements: 41 against 29 µs in batches of 64), and it brings over a hundred crates. On the
fallback, 500,000 vouchers a second need 9 to 15 cores, and forgeries can triple that; see
[Without AVX-512](#without-avx-512).

## One rule: exactly ZIP-215

The quick way to check in lanes is to compute s B - k A, encode it and compare the bytes with R.
That is stricter than ZIP-215, and a library's batch equation cannot copy it, so two replicas on
different processors could disagree about a crafted voucher. The options:

| | Cost |
|---|---|
| Make the strict rule the hub's | The fallback loses batching, and hub and ledger differ |
| Ask the library whenever a lane says no | Each forgery costs about 40 µs |
| Always decode R and try the full equation | A square root for each signature: 1.9 µs where the next row took 1.5 |
| **Compare bytes; on a mismatch, try the full equation in lanes** | Only a group of eight with a forgery in it pays for the square root |

So verdicts are ZIP-215's for any bytes, weak keys included. That also lets the published edge cases
run through the lanes themselves, instead of being turned away at the door.

## Tables

A signature takes 78 additions and 12 doublings. Figures are the fifth percentile of 400 short
passes in batches of 64, the best of three or more runs, to see through the noise.

| Variant | µs |
|---|---|
| 6 KiB a key, entries fetched a column ahead (kept) | 1.4 |
| 3.75 KiB a key, 91 additions | 1.5 |
| 6 KiB, no fetching ahead | 3.3 |

The two sizes could not be told apart with eight processes running. If memory matters more,
`KEY_BLOCKS = 5` is the whole change.

A table is built at its key's first check, eight keys at a time. Building them at start-up would cost
460 MB for 75,000 payers on every replica, whether or not they ever pay through it. A first check
took 16 to 34 µs in batches of new keys, about half of it the kernel supplying fresh pages.
Refusing weak keys (`Key::prepare`, 34 to 49 µs) is left to the library, as it is needed once, at registration.

## Wrong guesses

- We expected the multiplications to be all that mattered. In the first version, picking table entries lane
  by lane and copying points cost about half as much as the curve arithmetic. Picking in vectors and
  adding in place went from 1.5 to 1.2 µs with keys in cache.
- We expected to need SHA-512 and the reduction modulo L in lanes. Each is about 11% of the profile,
  so both stayed with their libraries at first. The hash still does.
- The baseline first tried its batch equation from four signatures. There it cost 34 µs each, against
  18 for checking them alone. It now starts at eight.

## Without AVX-512

Our quiet benchmark machine turned out to be a Zen 3, with no AVX-512. There the fallback took 25 to 35 µs
and held a hub near 500,000 a second, with every core busy. We wanted 6 µs, and 12 for a client's lone check.

Points, combs and the driver are now generic over a `Field`, with three backends, chosen at run time. Tables
hold plain 256-bit numbers, so any backend can use any other's. The library is left for 32-bit and big-endian
processors, and as the tests' oracle.

Figures here are from the shared Zen 5 at a load average of 60 to 100, **not from a Zen 3**. Each is the tenth
percentile of 40 short passes, from `compare KEYS BACKEND`, and differences under 10% are noise.

| Field | Lanes | Instructions in a point addition | Batches of 64, µs | With 50% forged |
|---|---|---|---|---|
| Ten limbs, `vpmuludq`, as the compiler arranged it | 4 | 3,500 | 6.8 | 8.9 at best |
| The same, with barriers to keep the sums in registers | 4 | 3,100 | 5.4-5.7 | 7.8-8.1 |
| **Five limbs, multiplied as doubles by FMA** (`avx2`) | 4 | 2,300 | 4.6-5.9 | 5.9-6.5 |
| **Five signed limbs in ordinary registers** (`serial`) | 1 | | 9.8-14.8 | 11.5-12.9 |
| Four full words in ordinary registers | 1 | | 8.3 at best | 10.5 at best |

FMA won on speed, needs no barriers, and has the shape of the IFMA code, as a double's 53 bits give both halves of a
product of 51-bit limbs. LLVM's model of a Zen 3 puts its addition of four points at 690 cycles; a signature takes
about 90 such steps, shared by four. Four full words were about a tenth faster than five limbs in batches, but
no faster on a lone check (11.1 against 11.3 µs), and cannot take a vector's lane as it is. ARM's speed has not been measured.

A forgery still costs its group a square root, which is about a quarter more when half of all signatures are forged.
A key's first check costs 50 to 55 µs on AVX2.

**A lone check.** We first sent it to `serial`, which took 11 to 13 µs: no better than seven empty IFMA lanes. Now its
six blocks are dealt out to the lanes, for 13 additions on IFMA and 26 on AVX2 instead of 78. That took 7.6 µs on
IFMA and 10.3 to 12.8 on AVX2. Every batch's one inversion is done by `serial`, since it is a chain that lanes cannot shorten.

**Keeping IFMA as fast.** The generic code was at first 18% slower there (1.73 against 1.46 µs). Picking table entries
had been written in AVX-512, and the compiler vectorised the plain version badly; looking the bits up in a table
recovered half. The rest came from the reduction modulo L: a comb takes any residue that fits 256 bits, which needs
far less than the library's least one. Run by turns in one process, new over old is now 0.97 to 0.99 in batches of 8 to 128,
and 0.55 alone.

**Larger combs.** 24 rows of 11 columns (66 additions, 12 KiB a key, 384 KiB for the base point) took 4.6 to 4.7 µs on AVX2
where ours took 5.3 to 5.6. That is not worth another 460 MB for 75,000 keys, but `ROWS` and `COLUMNS` are the whole change.
The base point alone has no useful next size: one block of 20 teeth would be 48 MiB.

**Wrong guesses.** We expected the barriers that helped `vpmuludq` to help FMA too. Of seven arrangements, none
shortened a multiplication by more than 6%. And we expected ordinary registers to come close to four lanes, but half
of the compiled instructions only move values about.

## A third of it was the stack

On the Zen 3 itself, under a hub's full load, a signature cost 13 µs and not the 5 that we had reckoned. That was 7 of the 24 busy cores, and the
largest item in [the profile](../measurements/tail.md#a-second-look-on-the-slower-machine). Half of the gap is the machine: a virtual core is half of a real one when all are busy.
We first looked for fewer additions (a 48 MB table for the base point, larger tables for hot keys), and none saved over a tenth on paper.

Then we counted the instructions of one addition by kind, which we should have done first. Of 2,329, **428 were stores**: the compiler put off every integer addition, and
kept all 350 halves of products on the stack meanwhile.

| One thread of the Zen 5, batches of 64, three noisy passes | Stores in a multiplication | µs |
|---|---|---|
| Intrinsics | 61 | 5.3; 5.6; 5.2 |
| An empty barrier after each sum | 45 | 5.2; 4.2; 3.7 |
| and one in the fold | 46 | 4.0; 4.6; 4.5 |
| **Each product as six instructions of assembly** | 11 | 3.4; 3.5; 3.3 |

| Zen 3, batches of 64, one run each | Before | After |
|---|---|---|
| One thread, 30,000 keys | 7.6 | 5.2 |
| Two of 26 processes at once | 13.6; 14.6 | 8.3; 9.1 |
| A lone check, which is what a provider does | 16.7 | 12.7 |

Ten times fewer keys made 4% of difference, so it never was the cache. A review found that the block claimed to keep the flags, which an inexact FMA does not; that claim is gone.

## Why we trust it

It handles no secrets, and has two `unsafe` blocks: six instructions of assembly, and the call into code that needs the processor's
features, after they have been detected. Limb bounds are derived in each backend under `lanes/field/`, carried by two
types, and asserted in debug builds.

- In the tests: each backend's field against big integers with limbs at their bounds; Wycheproof; the 196 vectors of
  ZIP-215; every pairing of small, mixed and prime order; s around each power of two and multiple of L;
  random corrupted batches against zebra and AWS-LC. Signatures go through every verifier that the machine can run,
  together, alone and in pairs, with tables that it built itself.
- Run once, when IFMA was the only backend: the 914 vectors of C2SP's CCTV and the 12 of "Taming the many EdDSAs", all as zebra judges them;
  180,000 random batches of up to 39 signatures and 500,000 field cases, with no disagreement. The fuzzing is
  random, not guided by coverage. Under Valgrind, which hides AVX-512, the fallback was chosen. The crate compiles for ARM.
- We planted nine bugs, and the tests missed three. One removed a test that was indeed redundant. Two ignored the flag
  that says bytes are no point: such a lane held nonsense, which failed by luck rather than by design. It now holds the
  identity, so every lane is always on the curve, and the tests catch both.
- We planted five more in the new backends and scalars. The tests missed one, a subtraction that goes negative for
  about one hash in 2^64, and now try every mix of extreme words. Under Valgrind, `avx2` is now chosen.

## Larger tables for busy keys

At two million vouchers a second, signatures are a hub's largest cost. More of a comb can be had for memory:

| A key's table | Operations, with 16 for the base point | For 150,000 keys |
|---|---|---|
| 6 KiB, as before | 80, where the small base table gives 90 | 0.9 GiB |
| 24 KiB | 63 | 3.4 GiB |
| **48 KiB** | 55 | 6.9 GiB |
| 288 KiB | 47 | 41 GiB |

Payers are uneven. With a skew of 0.8 and one very large payer, the busiest 8,192 of 150,000 send about 61%. Tables of 48 KiB for those average 65 operations in 384 MiB,
which is nearly what 24 KiB for everyone gives. Evenly spread traffic gains little more than the base point's share.

Microseconds a signature on a virtual Xeon with IFMA, in batches of 64 whose tables are not in the near caches. Each is a low percentile of many passes, on a busy machine.

| Change | µs |
|---|---|
| Before | 2.53 |
| SHA-512 in lanes, and fetching across the ends of groups | 2.35 |
| The large table of the base point | 2.21 |
| A large table of the key | 1.79 |
| Tried: fetching ten additions ahead, and not four | 1.87 to 1.92 |
| Tried: that, into the second-level cache only | 1.96 to 2.00 |

On AVX2, one noisy run gave 3.9 to 5.3 µs with large tables, and 5.4 to 6.6 before. An addition of eight points takes about 157 ns on this processor,
which is near what its two vector ports allow, and additions and doublings are now about 60% of a check.

A background thread ranks the keys each second, and builds and frees the tables. Building one at a key's hundredth check would be simpler, but it would stop an intake
thread for about 0.2 ms each time, and the keys that came first would keep their tables for ever. A check only tries the table's lock, so it never waits for that thread.
The base point's 6 MiB are built with the first large key, so a command or a client never pays for them.

## Fewer instructions around the arithmetic, and Karatsuba

Three builds ran at once on one core of a busy virtual Xeon, so that they met the same neighbours. These are medians in µs, for batches of 128 under keys with large tables, in two rounds.
A third round changed speed partway.

| | IFMA | AVX2 |
|---|---|---|
| Before | 2.40, 2.78 | 5.77, 5.85 |
| **Each addend picked once, not once to fetch it and once to add it; no T before a doubling** | 2.21, 2.60 | 5.52, 5.71 |
| Tried on that: 19 products of limbs for 25, by Karatsuba's identity | | 5.52, 5.71 |

**We expected a tenth from Karatsuba,** by counting arithmetic. But its differences do not fit the 16 registers, and the compiled multiplication had about 250 instructions both ways.
With both threads of a core busy, that count seems to be what matters. Assembly for the whole multiplication might reach 210, which would be about 4% of a hub's CPU.
All five limbs would need only 15 products, but a limb may pass 2^51 by a little, and a product of two differences then fits no one binade.
[signature-verifier-karatsuba.patch](../trials/signature-verifier-karatsuba.patch) has the trial. The proof was not run on it.
