# A frozen hub's unrooted receipts are lost if none of the gateway's keys has money for fees, or their store was replaced, and nobody acts within the window

State: open
Found by: a review of the documented limits

Presenting costs a fee in advance, and only the store that took a receipt can present it. An outage of the watcher, the database or the mirrors for three days has the same effect.

**Built.** A gateway's refund key now gives a hot key that has run dry 50 fees, once for each frozen hub with unpaid receipts.

**With no money on either key,** the ledger would have to take the fee from the payout. It would then verify and queue a transaction before anyone has paid for it, and a stolen hot key could fill the queue of exits for nothing, during other providers' windows. That trades one provider's loss for everyone's, and is not built.

**A replaced store** has such receipts only if `forget-store` was given `--lost`, or if it went on selling afterwards. The hub is dead, no root has them, and the new store does not know where the old one is. If it still exists, `exit` presents from it.

The loss is at most the cap.

Tests: `test_a_running_gateway_gets_every_receipt_paid_after_a_freeze` is expected to fail, and `test_such_a_receipt_is_paid_with_help_within_the_window` holds the bound.
