# Two instances that settled together emptied the hot key, and then could not present at another hub

State: fixed
Found by: a tester of the fixes
Cost: `Settle` has one more field, and each queued transaction takes 8 more bytes (protocol version 6, format 12).

This was a hole in [the fix that keeps 50 fees](../stores/settling-empties-the-hot-key.md). A holder and a member had 101 pairs reserved, and the key had 107 fees. Both counted 57 spare fees, and both sent the same 57 transactions. A second hub was then frozen, and 900,000 of receipts ran out of time.

Each instance checked the balance for itself, and only the ledger can decide between processes. A `Settle` now states the balance that its fee must leave. The ledger rejects it otherwise, before it takes the fee. That holds for any number of instances and hubs, so the lock that made one process's hubs take turns is gone. Two instances may still both pay spare fees for one pair.

Settling in rounds that each spend an eighth of the spare fees was considered. Nine instances would have broken it.

Tests: `two_instances_that_settle_together_leave_fees_on_the_hot_key`, and `a_settlement_that_would_spend_what_its_sender_keeps_costs_nothing` in the ledger's rules.
