# A gateway whose whole machine was restored to a recent snapshot served from old books

State: fixed
Found by: the repair of the old copy on another machine
Cost: That of [the marks](../../decisions/marks.md)

A snapshot of a machine holds the store and its witness, and the two agree. [The ledger's counter](old-copy-on-another-machine.md) refused only snapshots from before the watcher last raised it, which it does every ten minutes, if the hot key has 100 fees.
A later snapshot passed, and so did an old copy of that age that its provider wrongly adopted.

This was once called a limit, because a witness on the ledger would cost a block and a fee for each call. That weighed only the ledger. A store now leaves [a mark](../../decisions/marks.md) with hubs or relays after each sale, for nothing, and a copy that lacks a marked commit neither sells nor is adopted.

[What is left](../refunds/old-copy-with-no-witness.md) needs a second fault.

Tests: `a_machine_that_is_restored_to_after_the_ledgers_position_refuses_its_store` and `test_a_copy_from_before_a_sale_from_credit_is_not_adopted`.
