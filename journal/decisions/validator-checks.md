# How a validator checks a root

## Problem

A validator must verify a voucher for every pair that rose, and rebuild the hub's trees. A usual epoch
changes 1.2 million pairs and comes every 10 s. The largest brings 50 million new pairs, which is 3.5 GB.
Forty hubs share the validator, and any of them may be hostile. It must also never refuse an honest root,
since a hub cannot take a seal back.

The rules themselves were handed to us, and had been model-checked. The decisions below were ours.

## The order of the pairs

The trees are by provider. The verifier's key tables are by payer, and take 6,657 bytes each.

| Option | Cost |
|---|---|
| By provider, keeping every payer's table | 3.5 core-seconds an epoch in an earlier sketch with no sockets, but 500 MB for each hub of 75,000 payers, and 20 GB for the fleet |
| By provider, keeping no tables | a key's first check took 8.7 µs in earlier measurements, against 1.7 µs, so about 440 core-seconds for 50 million. Not built |
| By account, building each table once and dropping it | 4.2 core-seconds an epoch as built, with TLS at both ends and the store |

We chose the third, although provider order was free for the hub, which now sorts each seal by counting.
The order also gives two things for nothing: a repeated pair is out of order, and each provider's list
comes out sorted. The validator keeps 16 bytes for each risen pair, and hashes them every 4 million.

## Two roots in memory

A validator holds the ledger's root while it builds the next, which may prove false or never land.

1. Update in place and keep an undo log. Proofs and refills would then need a lock around half-updated
   trees, and an undo would have to remove leaves, which a tree cannot do.
2. Copy the trees. That is 1.2 GB an epoch at 50 million pairs.
3. Make the tree copy-on-write, by putting each fork's children in an `Arc`.

We built only the third, which changed a few lines of the tree. A refused root is then dropped, and
there is no rollback to get wrong. Comparing two trees' hashes lists their differences, and that one
function writes the store's records, serves refills, and lets the hub keep the ledger's root too.

## The feed had no block numbers

`deposited` must be the ledger's at exactly the root's `seen`. A page of the feed spans many blocks, and
did not say which events lay in which: the hub never needed to know. One page for each block would make
replaying a year's feed take millions of round trips, so pages now carry an `Event::Block` marker.

## Hubs take turns

Each hub has its own thread for its sockets, and the workers serve one queue for each hub, round robin.
A job is one frame, or about 16,000 pairs to hash. A single queue would let a hub put a whole epoch's jobs
ahead of another hub's one.

Reading our first version again found three ways for one party to hold too much. A stranger with a key
of its own making could park a 1 MiB frame on every handshake, so the greeting is now read as exactly 13
bytes. Handshakes shared a thread with the link to the ledger. And a lying validator could keep many old
roots in memory by reading many refills slowly, so each peer now gets one at a time.

## Measured

`cargo run --release -p meterline-validator --example certify -- 667 16 8`: one validator with 8 workers,
over loopback TLS, on a 32-core machine with AVX-512. These are single runs. Other builds kept the load
average at up to 87, so wall times are noisy and probably high. CPU includes the sender's TLS.

| Epoch | Wall time | Core-seconds | Received | Stored |
|---|---|---|---|---|
| 1.2 million changed, of 1.2 million pairs | 1.3 to 1.6 s | 4.2 to 4.4 | 84 MiB | 10 MiB |
| 50 million new pairs | 24 s | 126 | 3,391 MiB | 303 MiB |
| 1.2 million changed, of 50 million | 2.5 to 3.0 s | 8.2 to 9.2 | 84 MiB | 10 MiB |

The 50 million pairs added 1.2 GB of memory. We expected the third row to cost about what the first
does, and it costs twice as much. We did not profile it. Scattered changes each rehash a whole bucket
of up to 24 leaves and copy their path, which is the likely reason.

## Tests

The real escrow seals 500,000 random epochs, with all 22 kinds of valid signature, vouchers above their
leaves, restarts, full hubs and sums of exactly 2^64 - 1. None is refused. The test takes about 50
core-seconds, and fails if any of those cases stops arising.

We then planted 12 bugs by hand, one at a time, and the tests caught all 12. Among them were refusing
some odd signatures, demanding a voucher for exactly the leaf, either replay of `released` alone, a limit
on pairs that was off by one, no check for overflow, and signing although the store had failed.
