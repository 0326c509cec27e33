# A refund behind a reserved receipt was dropped

State: fixed
Found by: an independent test of settlement
Cost: One more lookup for each round of refunds at a hub whose window has closed.

If the validators were away until after a freeze's window, `refund` said that there was nothing to refund, a block before the provider was paid in full.

A pair's total counted as final once the window had closed. It now does so only if the pair has no reservation.

Test: `test_a_refund_waits_behind_a_reserved_receipt`.
