# A step that was open during `forget-store` was counted twice, so a later lost answer got no credit

State: fixed
Found by: a trial of the reviews' leads
Cost: The store's format and the messages between instances changed.

A gateway was restarted on its own folder after `forget-store`, and rightly gave credit for its open attempt. A later lost answer then got nothing. `accept --attempt` on a new store did the same.

The new count's base held that step, because a root did. The hub's repeated receipt then added it to the takings too, so the surplus was short by that step for good.

Each store now notes what it takes on repeated receipts that are no newer than the base's root, and recovery and the reports count that once (`Count::earned_for`).
The cap still counts it twice. Lowering the base itself would let a dishonest hub make room by backdating receipts.

Tests: `a_step_that_was_under_way_when_the_count_began_is_counted_once` and `test_a_step_that_is_open_during_forget_store_is_counted_once`.
