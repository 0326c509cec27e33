# A restored database can sell work for credit that was already spent

State: open
Symptom: If PostgreSQL's files are restored to a recent moment without `forget-store`, payers can spend the same credit again. After any restore within a minute, a used order that was dated ahead can run again.
Found by: a review of the documented limits

A copy of the server's files, or a standby that lagged, passes as the store if it is newer than the ledger's position, only new instances reach it, and nobody runs `forget-store`. It [repeats no refund](bug-new-unnoticed-copy-refunds-twice.md). But credit that was spent on work since can be spent or refunded, and later credit is gone.

Comparing each pair's total with its hub's was weighed, and not built. It misses sales from credit, and a payment that another store took would condemn a sound one. A position at the hubs would shrink the window to about a second, and needs a new command in their logs.

A declared restore has a smaller gap. It expires the orders that are dated up to that moment, but an order may be dated a minute ahead, and a signer that the backup lacks gets no such floor. A floor one minute ahead would refuse every header of `meterline pay` for that minute.

Tests, expected to fail: `test_a_base_backup_that_nobody_declares_does_not_sell_spent_credit` and `test_a_backup_takes_no_used_order_that_is_dated_ahead`.
