# A key with no time finds no id just after a store is replaced

State: open
Symptom: For up to four minutes after a provider's store is replaced or repaired, an SDK's call whose `Idempotency-Key` is not a UUID of version 7 fails, uncharged, as `meterline_expired`.
Found by: a second reading of the wallets

Such a store takes no id from before its start, and none that is over a minute ahead. Such a key has [one id for each five minutes](../../decisions/lasting-budgets-and-keys.md).

**Not chosen.** With an id for each minute, every try would first send some thirty refused requests. To use those only after a refusal is unsafe, since a later try would not meet them. The cure is a request that asks about many ids at once.

Two cheaper cures were worked through, and are unsafe:

- **Let an id on a five-minute mark be five minutes ahead.** A repair and an anchor both count on no call being dated over a minute ahead. A used order could then run again after a repair, which costs money, where this costs time.
- **Take the id just after the store's floor.** Instances can differ on that floor, and a repair gives each signer its own. A later try might then take another id, and pay again.

Test, expected to fail in four runs of five: `test_a_key_with_no_time_works_just_after_a_store_is_replaced`.
