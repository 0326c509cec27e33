# A frozen hub's unrooted receipts are lost if the hot key's fees are taken away after the sale, or their store is lost, and nobody acts within the window

State: open
Found by: a review of the documented limits

Presenting costs a fee in advance, and only the store that took a receipt can present it. An outage of the watcher, the database or the mirrors for three days has the same effect.

**Built.** [No pair is taken without a fee to present it](kept-fees-present-few-pairs.md), nothing that can wait spends that fee, and [presenting only reads](no-presenting-without-the-standby.md). The refund key, which used to give a dry hot key 50 fees, is gone.

**What is left** takes an act of the key's holder after the sale, or the loss of the only copy. A provider that has moved its fees away on purpose looks the same as one that was robbed, and the ledger cannot tell either from a stranger who floods it.

The count of fees had two gaps, which are closed: first payments that arrived together could all get the last fee, and a process that had never heard the key's balance sold while the ledger was away. `test_first_payments_do_not_share_the_last_fees` shows both. Instances on one database still learn of each other's pairs only every ten seconds. [The decision](../../decisions/fees-for-open-receipts.md) has more.

**With no money on the key,** the ledger would have to take the fee from the payout. It would then verify and queue a transaction before anyone has paid for it, and a stolen hot key could fill the queue of exits for nothing, during other providers' windows. That trades one provider's loss for everyone's, and is not built.

**A replaced store** has such receipts only if `forget-store` was given `--lost`, or if it went on selling afterwards. The hub is dead, no root has them, and the new store does not know where the old one is. If it still exists, `exit` presents from it.

The loss is at most the cap, since only receipts in no root need presenting.

Tests: `test_a_running_gateway_gets_every_receipt_paid_after_a_freeze` is expected to fail, and `test_such_a_receipt_is_paid_with_help_within_the_window` and `test_a_dead_hub_costs_at_most_the_cap_when_nobody_presents` hold the bound.
