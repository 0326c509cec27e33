# A named call with an old key failed if one order was lost

State: fixed
Found by: an independent test of the wallets
Cost: None.

The lost order had only tried an id that had expired. The SDKs took that id as perhaps served and forgotten, and ended with `settlement_pending`.

A server remembers a call for ten minutes. So they now go on if the id has expired by its age, within nine minutes of their first order. One that expires early, as at a restored store, still ends as unknown.

Test: `test_a_lost_order_is_repeated_although_a_duplicate_has_overtaken_it_or_its_id_is_old`.
