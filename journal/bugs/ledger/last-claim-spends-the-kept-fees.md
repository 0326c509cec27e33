# The watcher's last claim at a frozen hub, and a claim that was split, spent the kept fees

State: fixed
Found by: an independent test of settlement
Cost: A frozen hub is not retired while its last claim waits for fees.

With one fee left, the watcher claimed 7 units at a hub whose window had closed, and could then not present a receipt of 500,000 at another. On Solana, a claim at five hubs took two fees where it had checked for one.

Both now go through one function, which gives a claim only the fees beyond the kept ones, however it is split. Instances [take turns](instances-pay-for-the-same-receipts.md) at it.

Test: `test_the_last_claim_at_a_frozen_hub_waits_for_spare_fees`.
