# A check by someone who has not read the code

The benchmark and the simulation share the system's types, trees and client, and so could share its
mistakes. [`tests/independent`](../tests/independent/PROMISES.md) was written in Python from the
documents, `--help` and the files that `meterline dev` writes. Its author read no Rust.

## Decisions

- **Record messages, not conclusions.** The clients judge nothing. The checker matches replies to
  requests, verifies every signature, replays the ledger from its blocks, and rebuilds both trees of
  every root. A record can be checked again, and doctored.
- **Bound each answer instead of searching for an order.** A pair's statements form a chain, and each
  was decided between its first offer and its first receipt. So any total, balance or `available` has
  a floor and a ceiling, which meet when nothing is in flight.
- **Work out `released`; do not ask.** It depends on the moment when the hub read the request, which
  no client sees. But if less is released than was asked, nothing more can be spent. So the epoch's
  last `spent` gives the same figure, provided that the load does not top up in that epoch.
- **Send every refused voucher once more at the end.** A copy lost in a failover may be accepted after
  its retry was refused, and a root cannot be rebuilt without that statement.
- **Hold a fault until service is back.** A fault that ends after 4 s cannot test a promise of 10 s.
- **Lay out the cluster by hand.** `dev` cannot mix hubs of three and five, or put a relay on each link.

## Can it fail?

Each of the 24 checks objects to at least one doctored record, on every run. And with
`skip_restart_gate` on every node, one *ambush* on each group broke at least 12 of them: 33 broken
links in the pairs' chains, 9 wrong roots, and 881 receipts beyond a deposit.

## What was run

29 runs of a debug build, on a shared machine of 32 cores whose load average was between 65 and 97
whenever we looked. A plain run has about 60,000 submissions, 55 roots and 32 faults, and takes
130 to 180 s, on two cores too. The first three runs had fewer kinds of fault, and the gap between
blocks was not yet checked in seeds 1 to 8 (as first run) and 100.

| Seeds | Runs | Result | Longest wait with a majority up |
|---|---|---|---|
| 1 | 1 | one mismatch with a document | 2.7 s |
| 2, 3, 5 to 16, 22 to 24 (5 and 6 three times) | 21 | all kept | 1.4 to 8.5 s |
| 21 for 200 s, on disk and in memory | 2 | all kept | 3.8 and 5.7 s |
| 100 for 680 s: 338,798 payments, 268 roots, 296 faults | 1 | all kept | 6.1 s |
| 17 to 20, side by side | 4 | **the 10 s promise broken**; all else kept | 13.4 to 19.1 s |

No run showed a wrong receipt, refusal, root or payout.

## What it found

**Four runs broke the 10 s promise, in the same seconds.** The twelve groups of four separate clusters
fell silent within a few seconds of each other, some with no fault on, and came back together about
13 s later. The log of one such hub shows its replicas running, and losing and finding their leader
again and again. Just then a benchmark held all 32 cores at top priority and synced 300 MB/s to the
same disk, which is the likely cause: all replicas were slow at once, which is not the failure of a
minority. It is not proven, since nothing measured the disk. The check was not eased, and these
seeds were not run again. The recorder now notes slow syncs, as evidence that excuses nothing. So
this check can fail on a machine that is starved.

**Waits of 5 to 8.5 s are not explained.** There were five. The records of the first two, 8.5 and 5.4
s, were not kept, because those runs passed. In a third, a voucher was answered only 6.4 s after its
hub's leader was killed. In a fourth, in memory and so with no disk to blame, three replicas of five
in turn failed to answer for 3 s *after* a paused leader had come back and all had said that they were
serving. A busy machine may be all there is to it. It is worth a look on a quiet one.

**The documents were enough.** The client agreed with every vector that it was tried on, and ran
against the cluster, at the first try. Three things were missing:

- A claim's row with a valid proof of *absence* is a `BadProof`, where the page said only that a row
  with nothing due is not bad. That is intended, so the page and the checker's model now say it.
- `[replica.tuning]` and `skip_restart_gate` were in no document. They are now in `docs/replicas.md`.
- How to cut the power of a `faulty-node` had to be asked. It is `faulty-node lose-power`.
