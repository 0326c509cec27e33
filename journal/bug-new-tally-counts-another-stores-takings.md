# A pair's tally can count another store's takings as untaken

State: open
Symptom: After a provider has replaced or restored its store, a gateway **can credit a voucher that `accept` took,** up to what that payer paid the other store.
Found by: an independent test of [an earlier fix](bug-new-accepted-voucher-credited-again.md)

A pair paid 400,000 to a store that was then forgotten. At the new store `accept` recovered a step of 500,000. A gateway died with an attempt for the same voucher, and credited it with 400,000.

**Cause.** A tally has sums, and not ranges. It does not say whether a recovered step lies below the store's first receipt or above it, so `presume_untaken` favours the payer. Subtracting both would take a payer's money if its first step was recovered.

**Only read.** What the lost original of a backup took is room in the same way. So is an earlier store's part, if 0.2.0 presumed a payment of that pair. And a recovery in another process that stalls between its tally and its commit may give a step that a gateway credits meanwhile.

**Likely fix.** Keep each such pair's taken ranges, and have receipts, recoveries and presumptions all claim a range in their own commit. That changes both stores' formats.

**Test.** `test_a_recovered_voucher_is_no_credit_although_an_earlier_store_was_paid`.
