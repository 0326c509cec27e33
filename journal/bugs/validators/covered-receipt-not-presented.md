# A receipt that a lost answer hid was not paid if no validator answered during the whole window

State: fixed
Found by: a tester of the fixes
Cost: If no validator answers the watcher or `exit` for 15 s in the last six hours of a window, it reserves a receipt for each pair that has paid since the last comparison. The cap does not bound their number. Reserving costs fees, and each pair then costs one more to settle, and holds up its payer's refund until a validator is back.

This is what was left of [the hidden receipt](../stores/lost-answer-hides-a-short-root.md). It needs a root that leaves a receipt out, and a step as large that the root pays and nobody has taken. The loss was within the cap.

While no validator answered, open receipts were reserved, and covered ones were not. After the window `exit` could only [report the loss](../ledger/exit-overlooks-a-covered-receipt.md).

**The fix.** Without a validator, nothing tells the hidden receipt from the other covered ones. So if the comparison fails in the last six hours of the window, the watcher and `exit` reserve each pair's highest covered receipt, unless an open one is as high.
The comparison now runs beside the presenting of the open receipts, so that neither waits for the other. A watcher that has compared once does not do so again, unless it is restarted.

**What was tried first.** `exit` presented all covered receipts along with the open ones. That was not kept, because any short outage of the validators during `exit` would have had the cost above.

**The limit.** An `exit` that finds no validator earlier in the window fails, and reserves only the open receipts. It must be repeated, or the watcher must run. Covered receipts are reserved only as far as the hot key has [fees beyond the 50 that it keeps](../stores/covered-receipts-take-the-last-fees.md).

Tests: the scenario `test_a_hidden_receipt_is_presented`, whose two cases with the validators away fail without the fix, and `covered_receipts_are_reserved_only_in_the_last_six_hours_of_the_window`.
