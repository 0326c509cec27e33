# A named call's orders could all be refused as replays

State: fixed
Found by: an independent test of the wallets
Cost: None.

A paid answer was stored, and its retries failed with `settlement_pending`. A named call's `seq` is its id's age, which the SDKs read only when they took an id, and they kept the highest over all ids.

| Case | Why `seq` was too low |
|---|---|
| A key over 40 minutes old, or a failure that the wallet remembers | The retry began at a later id than the first try had. |
| A duplicate with the same key | It read the clock later, and the first caller then added only 1 for each order. |

Each order now reads the clock, for its own id. A wallet whose clock is behind a duplicate's is still refused for that difference.

Tests: `test_a_retry_fetches_its_answer_although_it_begins_at_a_later_id` and `test_a_lost_order_is_repeated_although_a_duplicate_has_overtaken_it_or_its_id_is_old`.
