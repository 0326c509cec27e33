# After `migrate-store --to`, a repaired signer's credit was not refunded

State: fixed
Found by: an independent test of the store commands
Cost: none

`repair-store` took the store for a restored backup, and pledged the credit. It asked whether the record of earlier names exists, and a migration always writes that, even if it is empty. It now reads the list.

Test: `test_a_repair_does_not_take_a_migrated_store_for_a_backup`.
