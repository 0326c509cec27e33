# A copy of a store that nobody had noticed refunded the same credit again

State: fixed
Found by: a review of the documented limits
Cost: A block and one fee of the hot key for each round of refunds. Release 0.2.0 takes a file that has refunded since for an old copy.

A machine's snapshot, a base backup or a standby that lagged passed as the store if it was newer than the last position on the ledger. It then paid out credit that the store had already refunded.
Instances also sent any transfer that they could read, although a primary that has restarted shows commits which its standby lacks. An independent test showed that a promotion then paid it again.

Now no transfer is sent until the ledger has a position from after the commit that saved it. A position is read by a statement that also writes, so the standby has all that it counts.

| Option | Outcome |
|---|---|
| A new action of the ledger, conditional on a number for each store | It is exact, and would also [decide forgotten outcomes](refunds.md#what-is-left). It changes the ledger's rules and the Solana program, and refunds would stop until the fleet is upgraded. Not built. |
| Record the plain position | It counts commits. A copy that runs beside the store, such as a second primary, overtakes it and passes. |
| Keep a list of the positions that this copy has recorded | An instance of the earlier release would record one that is not listed, and so condemn its own store. |
| **Leap ahead by a random distance of over 2^32, and record that** | Chosen. No traffic catches up. A copy that leaps too finds the other's position above its own, or among those that it skipped. |

The ledger keeps the higher position and compares nothing. So two copies that both run can still both refund, if one's position is on its way to the ledger for all the time that the other takes to record its own and read it back.
The ledger also keeps only the last store's position. A machine's old snapshot therefore passes again if its provider names another store, and then runs `forget-store` for the snapshot.

Tests: `test_a_copy_of_a_database_does_not_refund_again`, `test_a_machine_that_is_restored_with_its_file_does_not_refund_again`, `test_a_refund_needs_no_money_on_the_hot_key` and `two_copies_that_leap_each_notice_the_other_and_not_themselves`.
