# One bad bit in the saved view of the ledger stopped every instance

State: fixed
Found by: an independent test of [the fix that added that view](../ledger/no-start-without-the-ledger.md)
Cost: none

It was read like any record, so its damage was fatal, and `repair-store` then demanded `forget-store`, which pledges all credit. Now any record that holds no money starts afresh, in both stores.

Test: `test_damage_to_what_a_store_can_learn_again_stops_no_sale`.
