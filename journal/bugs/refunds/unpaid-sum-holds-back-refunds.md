# What a frozen hub left unpaid is held back from other payers' refunds

State: fixed
Symptom: If a frozen hub has left a sum unpaid and has no validator left, each payer with a receipt beyond its last root keeps that much as credit, unrefunded. So do all its payers, if the validators went before the provider's watcher saw the window end.
Found by: a review of [a fix](retired-hub-stops-refunds.md)
Cost: The store keeps a proof for each account with credit at a frozen hub.

No payment that a hub never paid may become cash. Only a pair's leaf shows whose that was, and with no validator each payer was taken to be short by the whole sum.

**The first fix** noted, when the hub was retired, the accounts whose receipts the last root lacks. Those still counted as short by the whole sum, and so did all if the note was never made.

**Fix.** A refund from the float needs its pair's proof anyway. So from a freeze on the watcher saves those of all accounts with credit, and of all pairs if anything stays unpaid. The note and the guess are deleted.

If no watcher runs between the freeze and the loss of the last copy of the leaves, no proof exists, and the refund waits. A8 excludes that. The marked test did just that, so it now lets a gateway run for a moment within the window, with no fee to present. `test_a_refund_waits_whole_for_a_validator_if_nobody_has_saved_its_proof` plays the other history.

Tests: `test_a_sum_that_a_hub_left_unpaid_does_not_count_against_its_other_payers` and `test_an_unpaid_sum_spares_other_payers_although_the_validators_went_first`.
