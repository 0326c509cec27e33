# `forget-store` and `accept` took a long epoch for a hub that posts no roots

State: fixed
Found by: a review of the fixes
Cost: They may wait for up to two epochs longer, and never for more than the lease.

They waited 60 s and 90 s for a root, and an epoch may be half of the lease, which is half an hour. `forget-store --lost` then began the new count before a root held the old one's receipts.

Those times no longer run while the hub serves, has no root outstanding, and has yet to end its epoch.

Test: the scenario `test_forget_store_waits_for_the_end_of_a_long_epoch`.
