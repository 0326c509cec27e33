# One root at a time

## Problem

A hub that is cut off from the ledger must go on issuing receipts, and later post every root once
and in order, whoever leads by then. If it also goes on sealing, unposted roots pile up. Each has
trees that proofs will be asked from, and each must survive a checkpoint and a restart of every
replica. A checkpoint holds totals as they are now, not as they were three seals ago.

## Options

These were reasoned through, not built, since the choice is about what can go wrong.

1. **A queue of sealed epochs in the replicated state.** Needs each epoch's changed leaves in the
   checkpoint, up to 50 million an epoch, and a bound on the queue with a rule for when it is hit.
2. **Checkpoint only at a seal, and keep the log back to the oldest unposted one.** Disk use is then
   bounded only by the length of the outage.
3. **Do not seal until the root before is in a block.** The epoch just runs longer.

## Choice

The third. There is never more than one unposted root, so "once and in order" needs no code beyond
the condition on the seal. Each leaf keeps one extra value, its total before the open epoch, and so
any checkpoint can rebuild the newest root.

It also fixes where a root's `previous` comes from: the id in the ledger's own event. A hub that sees
a root which it did not compute (its key is in use elsewhere, or it was founded a second time on
empty disks) stops issuing receipts for good.

## What it costs

- An epoch cannot be shorter than the time to hash it plus the wait for a block, so about 2 s.
- 8 bytes a pair.
- After a restart a replica has trees only from its checkpoint's seal on. If every replica restarts,
  claims wait for a root that is at least that new to become final.

## The lease and the clock

The lease (R14) runs from a seal, and the state machine reads no clock, so the seal's entry carries
the proposer's date and each replica compares it with its own before a receipt leaves.

We first wanted to do without dates: a replica knows that a seal is younger than any entry of its own
that lies before it in the log, which needs only a monotonic clock. But a replica that has just
restarted has no such entry, and could not serve until a new root had reached a block: a whole epoch,
or for ever with the ledger down. So dates it is, and clocks must agree to well within the lease.

A new hub has no root, hence no lease. It seals an empty epoch 1 at once, and serves a block later.
