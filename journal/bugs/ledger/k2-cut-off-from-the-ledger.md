# A gateway that could not reach the ledger charged for calls and answered 503

State: fixed
Found by: a search of the project's own records
Cost: While the ledger does not answer, a dishonest hub can date receipts further ahead. The cap still bounds that loss. One payment waits 1 s at the start of an outage.

Four epochs after a gateway lost the ledger, or at once if it had been idle, every payment got `settlement_pending`: its receipt was "far ahead of its roots". The hub had charged the payer.

The keeper judged a receipt's epoch against the newest root that it had seen, and took a lookup that failed for one that found no new root.

A hub's `Standing` now knows when it was learned, and whether a lookup has failed since. If so, it allows one more epoch for each block's time, and the hub is looked up until the ledger answers.
Three other bugs had the same cause: a [dead hub's freeze](c21-dead-and-frozen.md), a [member without its holder](../stores/c11-member-without-its-holder.md) and an [empty pool](c15-empty-pool.md).

Test: `a_keeper_that_is_cut_off_from_the_ledger_goes_on_taking_payments`.
