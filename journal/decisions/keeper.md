# Keeping receipts, and claiming without being asked

**The problem.** A claim needs no receipt: the root proves the earnings. But a receipt is the only evidence against a short root, and the only way to be paid for what a dead hub never sealed.
So a provider must keep them, with their vouchers, and look at every root in time. No speed was measured for this entry.

## Where to keep them

| | For | Against |
|---|---|---|
| A snapshot and a checksummed log, as the gate first had | Small, and already written | One process only. All receipts in memory, and rewritten whole at each snapshot |
| A file for each process, merged on reading | Receipts merge by taking the highest, so no locks | Compaction across processes is a protocol of its own to get right |
| SQLite | `accept`, the watcher and `statement` share one file while all run. Operators know how to back it up | C, and I/O outside `Host` |

SQLite, in a crate of its own. So hubs and the simulation link none of it, and all that the ledger is sent (presenting, refunds, challenges) stays in `client`, where the simulation can reach it.

The gate's first store kept each pair's newest receipt, and dropped it once claimed. That is not enough. A busy pair's newest receipt is always of the open epoch, so it is never evidence against any posted root.
And without the old pairs the provider cannot recompute its own tree. Now a pair has one receipt for each epoch that is not final, and one for all that are.

## Checking a root

The watcher hashes its receipts into a tree and compares that with its leaf: one proof of about 700 bytes from the hub. Only if they differ does it read the archive, or demand its pairs.
Comparing sums would be cheaper still, and wrong: a hub could short one pair and pad another. A difference is no fault in itself, since another instance may have taken vouchers too.

## The cap (R16)

We first meant to reserve each voucher's price before submitting it. But the payer chooses that price, and an early voucher waits 3 s and costs nothing, so one payer could hold all the room for free.
Instead the cap is looked at twice: before the hub is asked, and again in the commit that saves the receipt. No more than the cap is ever served.
The price is that calls which pass it together are receipted, and have to wait for their work.

A receipt dated in the past counts as if it were in the first epoch that is not final, or a hub could backdate its way round the cap.

## A mistake

At first only the watcher told a keeper what the ledger says. A test that paused the ledger then found good receipts called implausible, by a keeper whose watcher was elsewhere and whose news was six epochs old.
Such a keeper would also have stayed at its cap for ever. Now every keeper follows the ledger itself.

## What is left

- Instances with different files each have a cap of their own, and always take the slow way of checking.
- Checking a root reads all of a provider's pairs at that hub, changed or not.
- The watcher does not copy the archive. Presenting needs the payers' leaves in the frozen root, so it relies on the archive's outliving the hub (R13), or on their having been demanded.
