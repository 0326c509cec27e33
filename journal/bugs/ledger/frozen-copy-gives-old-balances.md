# A restored hub gives old balances again once it is frozen

State: fixed
Found by: an independent test of restored hubs
Cost: None.

Its owner froze it, as the runbook says. It then told a payer that 10 was spent, where the ledger's root had 1,000. `status` and `statement` do not ask a frozen hub.

`has_stopped` in the hub's `queries.rs` is false once the hub is frozen, so that other queries can say `Frozen`. These two now say that too if the hub has seen a foreign root.

Test: `test_a_restored_hub_gives_no_old_balance_once_it_is_frozen`.
