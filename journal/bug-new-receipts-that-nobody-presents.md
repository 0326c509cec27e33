# A frozen hub's unrooted receipts are lost if the hot key has no fees, or their store was replaced, and nobody acts within the window

State: open
Found by: a review of the documented limits

Presenting costs a fee in advance, and only the store that took a receipt can present it. The provider must add fees, or run `exit` with the old store, within three days. An outage of the watcher, the database or the mirrors for that long has the same effect.

Taking the fee from the payout would change the ledger's admission, which now charges before it verifies. Carrying receipts over needs an import into a store that is in use. Neither is built.

Test, expected to fail: `test_a_running_gateway_gets_every_receipt_paid_after_a_freeze`.
