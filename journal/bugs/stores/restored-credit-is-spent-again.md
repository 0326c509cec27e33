# A restored database sold work for credit that was already spent, and ran a used order again

State: fixed
Found by: a review of the documented limits
Cost: That of [the marks](../../decisions/marks.md). After a restore or a lost store, an order that is dated before the old store's latest is refused as expired, and a wallet sends it again. `books` refuses a database whose synchronous standby is away.

A copy of the server's files, or a standby that lagged, passed as the store if it was newer than the ledger's position and only new instances reached it. A command that reached only a former primary printed its old figures.

Each instance now leaves [a mark](../../decisions/marks.md) of its last sale with hubs or relays. A database that lacks a marked commit is refused: at each start, by each command that has the hot key, and by a running instance before it reads from a server that has restarted or been promoted.
`books` has no key, so it goes by whether the server still has its standby.

A declared restore expired the orders that were dated up to that moment. But an order may be dated a minute ahead, and a signer that the backup lacked had no such floor. A floor one minute ahead would refuse every header of `meterline pay` for that minute.
So a mark also has the latest date of a call that has run, and that is the next store's floor for all signers.

[What is left](../refunds/old-copy-with-no-witness.md) needs a second fault.

Tests: `test_a_base_backup_that_nobody_declares_does_not_sell_spent_credit`, `test_a_standby_that_lacks_only_a_dead_instances_sale_sells_nothing`, `test_no_command_reads_a_former_primary_as_current` and `test_a_backup_takes_no_used_order_that_is_dated_ahead`.
