# A copy of a store that nobody had noticed refunded the same credit again

State: fixed
Found by: a review of the documented limits
Cost: Refunds need a ledger of this release.

A machine's snapshot, a base backup or a standby that lagged passed as the store if it was newer than the last position on the ledger. It then paid out credit that the store had already refunded.
Instances also sent any transfer that they could read, although a primary that has restarted shows commits which its standby lacks. An independent test showed that a promotion then paid it again.

In the first fix, no transfer was sent until the ledger had a position from after the commit that saved it. A position is read by a statement that also writes, so the standby has all that it counts.

| Option | Outcome |
|---|---|
| A new action of the ledger, conditional on a number for each store | It is exact, and would also [decide forgotten outcomes](../../decisions/refunds.md#what-is-left). It changes the ledger's rules and the Solana program, and refunds would stop until the fleet is upgraded. Not built. |
| Record the plain position | It counts commits. A copy that runs beside the store, such as a second primary, overtakes it and passes. |
| Keep a list of the positions that this copy has recorded | An instance of the earlier release would record one that is not listed, and so condemn its own store. |
| **Leap ahead by a random distance of over 2^32, and record that** | Chosen. No traffic catches up. A copy that leaps too finds the other's position above its own, or among those that it skipped. |

An independent test broke the first version twice. With one leap, a second primary whose link to the ledger stalled for 6 s landed its position late, hid the first one's, and refunded again in three runs of four. So there are now two leaps.
And a restored database kept its last leap while its position went back, so it took itself for an old copy. A restore now drops that record. [Three more cases](old-copy-refunds-after-two-faults.md) then had the first option built after all, in place of the leaps.

Tests: `test_a_copy_of_a_database_does_not_refund_again`, `test_a_machine_that_is_restored_with_its_file_does_not_refund_again`, `test_a_restored_database_that_had_refunded_refunds_new_credit` and `test_a_refund_needs_no_money_on_the_hot_key`.
