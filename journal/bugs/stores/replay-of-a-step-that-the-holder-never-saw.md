# If a store is lost, a replay of a bare voucher that only it knew of can be recovered

State: fixed
Found by: the repair of the replay after a member's backup
Cost: In a store that follows another, each pair's first bare voucher waits for a query, a tally and a sync.

A member served a payer while the holder was away, and its files were then lost. That payer sent the same voucher to the holder, and the hub's answer was lost. So was the answer to another payer's new payment. The replay got credit, which can be the other payer's.
The provider gives no more than it was paid. A voucher that the hub never accepted is like such a replay, if the lost store took steps above its total or between those of the other stores.
By the code, a store that [has yet to join a new count](tallies-not-handed-over.md) is like a lost one until it does.

[A second copy of each member's tally](replay-of-a-lost-stores-step.md) was built, and covers the steps up to the last one that arrived. That is a second ago for a small store, and one more for each MiB of a large one. The holder's own steps have no second copy but its backup.

For the rest, the facts are lost with the files. Exchange the two payers: the lost store served the second, and the first one's payment is new. The root, the backup, the holder's count and the two open attempts are then all the same, and the credit is due to the other payer. So no rule is right in both cases.
Only a second copy of every sale, written before its work is released, would tell them apart. A member could then sell nothing while the holder is away, which it must.

**Narrowed.** The instances now share [one store](../../decisions/shared-store.md), so the loss of an instance loses no step, and a synchronous standby is that second copy. An order cannot meet the bug either: a restored store asks the hub for each pair's total before it sends a voucher.
That left `Keeper::recover` and `meterline accept`, after the whole store was lost or restored from a backup.

**The fix.** The argument above assumes that the new store sends before it looks. It now asks the hub for the pair's total first, and saves that as the pair's baseline. Nothing below it is owed, unless this store has an older unanswered attempt there. A retry of what the lost store may have sent is told that nobody knows.

Tests: `a_replay_of_a_step_that_only_a_lost_store_knew_of_gets_no_credit`, `after_a_lost_store_neither_a_replay_nor_a_step_with_no_price_takes_anothers_credit`.
