# A provider's `claim` and `statement` fail at a hub whose leaves were deleted

State: open
Symptom: If `73de72d` retired a hub and deleted its leaves, a provider's `claim` and `statement` can exit with 1 for ever, although it was paid in full there. Other hubs are still claimed.
Found by: an independent test of upgrades, with [the validators' side](deleted-leaves-keep-validators-unready.md)

**The cause.** They compare the store's receipts with the leaves, pair by pair, and cannot tell leaves that are gone from validators that are away.

**Weighed, and not built.** To fall back on the sums, as refunds do. Other earnings can hide a loss there, so "paid in full" would be a guess.

**The test.** `test_a_provider_that_was_paid_needs_no_leaves_of_a_retired_hub`.
