# After a restore, a lost store's refund was debited from money paid since

State: fixed
Found by: an independent test of the stores
Cost: none

A backup had no credit for a payer, and was older than a refund of 500,000. After the restore that payer paid 400,000, which a call at its ceiling pledged. Its next request for a refund destroyed that.

**Cause.** All that was pledged when the store caught up with the ledger was taken for the backup's credit.

**Fix.** A restore notes how much it brought back, and other copies' refunds together take no more than that. Spending does not lower the note, or a call that fails could hide restored credit from the debit. A repaired row has lost the note, so nothing is debited from it, and [as much stays pledged](release-repeats-a-counted-refund.md).

The count of 0.2.0's refunds took the older of these notes for an account, and no longer does.

Tests: `a_lost_stores_refunds_take_no_more_than_the_backup_had` and `test_a_lost_stores_refund_is_not_debited_from_credit_that_was_pledged_after_the_restore`.
