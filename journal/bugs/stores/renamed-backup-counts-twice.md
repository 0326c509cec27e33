# If a member's backup takes a new name and then joins its old holder, a lost answer can get no credit

State: fixed
Found by: a developer, by reading, and then a tester of the fixes
Cost: Several instances need PostgreSQL, and none sells while it is down.

A holder had saved a member's tally. A backup of that member was restored, held the count for a moment under a new name, and then joined the old holder again. A payer that the member had served earlier then lost an answer, and the hub was frozen. It had paid 500 at the holder, and had work or credit for 250.

**The cause, by reading.** The member's old steps are in the saved tally under its old name, and in its own under the new one. They count twice, so the pair shows no gap.

**A fix widened it.** Since [the saved tallies are handed over](tallies-not-handed-over.md), it also happens after the count has moved on to a third store. That fix was kept, because the bug that it cured needs only one change of holder, and this one needs several and a backup.

A narrower fix that was not tried has a store report its former names, so that the holder drops those tallies.

**The fix.** The instances now share [one store](../../decisions/shared-store.md). There are no saved tallies, so no step is in two places.

Test: the scenario `test_a_store_that_has_gone_back_sells_nothing_until_it_is_forgotten`.
