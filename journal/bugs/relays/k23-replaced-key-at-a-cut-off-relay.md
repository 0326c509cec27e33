# A relay that was cut off from the ledger honoured a provider's replaced key for up to an hour

State: fixed
Found by: a search of the project's own records
Cost: Hubs answer one more query, and a relay that has missed three blocks fetches up to 128 KiB of keys from each hub twice a second.

**How it showed.** The documents admitted it. Whoever had stolen the key could go on submitting that provider's vouchers and reading its pairs, through that relay.

**The cause.** A relay learnt keys only from the ledger, and a hub trusts its relays to have checked them.

**The fix.** While a relay misses blocks, it copies the providers' keys from each hub. It shuts a provider out of a hub whose key for it differs from its own. A hub's word admits nobody, and has no effect at other hubs.

**The test.** `a_relay_that_has_lost_the_ledger_learns_of_a_replaced_key_from_the_hub`.
