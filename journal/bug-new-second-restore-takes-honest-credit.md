# A second restore took away credit that was never refunded

State: fixed
Found by: an independent test of the operator's tools
Cost: If a payer has paid and spent more between two restores, as much of its refunded credit can stay pledged, and buy work.

A payer prepaid and was refunded after a backup, which was then restored. It prepaid 200,000 again, and the store was restored once more with no loss. Its next request for a refund debited those 200,000, and paid nothing.

The store in between had never read the ledger's count. All credit is pledged at a restore, and any ancestor's refund was taken out of that.

**The fix.** The ledger keeps the pairs' totals at each refund. A refund by an ancestor before the last comes out of no credit that may have been paid since. `refunds --release` asks the hubs for those totals first.

Tests: `what_an_earlier_ancestor_refunded_comes_out_of_no_credit_that_was_paid_since` and `test_a_second_restore_takes_nothing_for_a_refund_from_before_the_first`.
