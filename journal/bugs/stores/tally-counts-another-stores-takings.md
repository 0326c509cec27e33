# A pair's tally can count another store's takings as untaken

State: fixed
Found by: an independent test of [an earlier fix](accepted-voucher-credited-again.md)
Cost: That of [the baseline](replay-of-a-step-that-the-holder-never-saw.md).

A pair paid 400,000 to a store that was then forgotten. At the new store `accept` recovered a step of 500,000. A gateway died with an attempt for the same voucher, and credited it with 400,000.

**Cause.** A tally has sums, and not ranges. It does not say whether a recovered step lies below the store's first receipt or above it, so `presume_untaken` favours the payer. Subtracting both would take a payer's money if its first step was recovered.

**The fix.** Each pair's baseline says how much it had paid elsewhere when this count first met it, and a tally leaves that out. That covers the lost original of a backup too. Ranges for every step would also do it, but would change both stores' formats.

**A lead, only read.** A recovery in another process that stalls between its tally and its commit may give a step that a gateway credits meanwhile.

Tests: `test_a_recovered_voucher_is_no_credit_although_an_earlier_store_was_paid`, `what_the_store_took_recovered_or_left_undecided_was_not_paid_elsewhere`.
