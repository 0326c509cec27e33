# A second restore took away credit that was never refunded

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

A payer prepaid and was refunded after a backup, which was then restored. It prepaid 200,000 again, and the store was restored once more with no loss. Its next request for a refund debited those 200,000, and paid nothing.

The store in between had never read the ledger's count. All credit is pledged at a restore, and any ancestor's refund was taken out of that.

**The fix.** A restore notes how much was pledged already. A refund by an ancestor before the last comes only out of that. Only the newest restore's figure is kept, so after three restores with no request in between, the oldest refund can still be taken from later credit.

**What failed.** The first fix spared as much as the pairs' totals had risen since the refund. But that rise also holds what was paid to the ancestor and spent there, and an independent test had 200,000 refunded twice after `refunds --release`.

Tests: `what_an_earlier_ancestor_refunded_comes_out_of_no_credit_that_was_paid_since` and `test_a_second_restore_takes_nothing_for_a_refund_from_before_the_first`.
