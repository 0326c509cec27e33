# If somebody else freezes a hub and none of its validators answers for the whole window, a provider loses the receipts that are in no root

State: open
Found by: a trial of the reviews' leads

This is what is left of [the watcher's own freeze](bug-l2-freeze-without-proofs.md). It takes all of a hub's validators being away for three days after a freeze, and from before the watcher saved its proofs. The cap bounds the loss.

`Present` needs the pair's leaf and the account's leaf in the frozen root, and only validators have those.

No fix was built. Two designs were worked through, and each moves the loss to another party. If `Present` only recorded a receipt, the payer's refund could not be computed until someone brought the pair's proof, which only the provider can get.
A provider could then hold a refund back for ever. If the window began only with the first valid proof on the ledger, a payer that had saved its own proof could start it.
Fetching every open pair's proofs under every root would end it, at the price of one proof for each pair in each epoch.

Test, expected to fail: `receipts_are_paid_though_no_validator_answers_after_somebody_elses_freeze`.
