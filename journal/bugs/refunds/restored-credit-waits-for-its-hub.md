# Credit from a restored backup bought no work while its payer's hub was down

State: fixed
Found by: an independent test of a provider's tools
Cost: None. Such a call waits 4 s for the hub first.

A restore drops each pair's total, and the rules asked the hub for it before they looked at the credit. If the hub does not say, the ledger has proved the order's key, and the credit covers the price, the order now goes on without its voucher.

**Since [anchors](../../decisions/store-anchors.md),** all credit waits while its hub is down and not frozen, restored or not. That cost was accepted, since an old copy would otherwise sell it again.

Test: `test_restored_credit_waits_while_its_hub_is_down_and_none_is_lost`.
