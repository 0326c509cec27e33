# A provider's `claim` and `statement` fail at a hub whose leaves were deleted

State: fixed
Symptom: If `73de72d` retired a hub and deleted its leaves, a provider's `claim` and `statement` can exit with 1 for ever, although it was paid in full there. Other hubs are still claimed.
Found by: an independent test of upgrades, with [the validators' side](deleted-leaves-keep-validators-unready.md)
Cost: At such a hub, other earnings can hide a loss that nothing could recover any more.

**The cause.** They compare the store's receipts with the leaves, pair by pair, and cannot tell leaves that are gone from validators that are away.

**Fix.** Once a hub has paid out, nothing more can be claimed there. If its leaves cannot be had then, both commands compare the sums, and say that they did. This was first rejected, since "paid in full" would be a guess. But the failure told the provider of nothing that it could act on. A loss that the sums or the leaves do show still ends `claim --wait` and `statement` with 1.

**The test.** `test_a_provider_that_was_paid_needs_no_leaves_of_a_retired_hub`.
