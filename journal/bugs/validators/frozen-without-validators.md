# If somebody else froze a hub and none of its validators answered for the whole window, a provider lost the receipts that were in no root

State: fixed
Found by: a trial of the reviews' leads
Cost: The ledger has two more actions and two more tables. A reserved pair's proof becomes public, and its payer's refund needs a validator and one more fee.

This was left over from [the watcher's own freeze](../stores/l2-freeze-without-proofs.md). `Present` needs the pair's leaf and the account's leaf in the frozen root, and only validators have those.

A provider that gets no proofs now sends `Reserve`, with the receipt and the voucher alone. That pays nothing, but the receipt stays due after the window, and its account's refund fails until it is settled.
`Settle` brings the two proofs, and anyone may send it. Validators learn of a reservation from the feed, and then give that pair's proof to anyone, so a provider cannot hold a refund back. Presenting would have shown the same proof on the ledger.
At first, reservations could [use up the payer's fees](../commands/reservations-use-up-fees.md).

A window that began only with the first valid proof was considered, but a payer that had saved its own proof could start it. The model of the settlement rules has no reservations yet.

Tests: `receipts_are_paid_though_no_validator_answers_after_somebody_elses_freeze`, `a_payer_settles_a_reserved_receipt_and_is_refunded_without_its_provider`,
`a_reserved_receipt_is_paid_once_after_the_window_and_before_its_payers_refund`, and the attack `an_outage_of_every_validator_beyond_every_window_costs_only_time`.
