# After a restore and a repair, `refunds --release` repeated a refund

State: fixed
Found by: an independent test of [a fix](old-refund-takes-new-credit.md)
Cost: Such a payer cannot have that much refunded, even if it is new money.

That fix bounds the debit by a note of what the backup had. A repaired row has no note, which read as 0, so credit that the lost store had refunded was released and went back again.

The note also left out a restored transfer that failed.

Now the note only bounds the debit. Whatever other copies have refunded beyond that stays pledged: it buys work, and never becomes cash.

Tests: `a_restored_transfer_that_failed_and_was_paid_by_another_is_not_released` and `test_a_release_after_a_repair_repeats_no_refund_of_a_lost_store`.
