# Small credit, and all credit behind one unpaid receipt, never went back

State: fixed
Found by: a search of the project's own records
Cost: More transfers, since a wallet that closes now gets back any credit above the fee.

The least refund of 0.10 also applied when the payer asked, although the fee comes out of the credit. It now applies only to idle credit.

A signer with one receipt that a frozen hub never paid got no refund ever again. Now only that receipt's amount stays.

A provider [without a refund key](no-refund-key.md) still refunds nothing. Pledged credit stays by design, and buys work.

Tests: `test_unused_credit_goes_back_when_its_payer_asks` and `test_a_receipt_that_a_frozen_hub_never_paid_holds_back_only_its_own_amount`.
