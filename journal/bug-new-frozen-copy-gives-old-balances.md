# A restored hub gives old balances again once it is frozen

State: open
Symptom: A restored hub that has stopped for good answers the queries `Balance` and `Releases` **from its old state** once it is frozen. No payout depends on them.
Found by: an independent test of restored hubs

Its owner froze it, as the runbook says. It then told a payer that 10 was spent, where the ledger's root had 1,000. `status` and `statement` do not ask a frozen hub.

`has_stopped` in the hub's `queries.rs` is false once the hub is frozen, so that other queries can say `Frozen`. These two should say that too if the hub has seen a foreign root. That came too late to be checked with the rest.

Test: `test_a_restored_hub_gives_no_old_balance_once_it_is_frozen`.
