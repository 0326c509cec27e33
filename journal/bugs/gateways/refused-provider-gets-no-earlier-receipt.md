# A refused provider could not fetch a receipt that it had missed

State: fixed
Found by: an independent test of the operator's rules
Cost: a refused provider can now have vouchers with a price of 0 checked and logged, in the class of strangers.

**How it showed.** A hub took a gateway's payment, the answer was lost, and the operator then refused that provider. The payment stayed undecided for as long as the rule stood, so its payer had neither work nor credit.

**The cause.** Hubs and relays ended the connection at any voucher of that provider, also at the repeats by which a gateway learns an outcome.

**The fix.** A voucher with a price of 0 passes. It cannot be accepted, so it only fetches the receipt or voids the voucher. The client also no longer holds such a repeat back with that provider's other vouchers.

**The test.** `a_refused_provider_still_learns_the_outcomes_of_its_attempts`.
