# `hub drain` exited with 1 although it had stopped the hub's intake for good

State: fixed
Found by: a tester of the operator's tools
Cost: None.

The ledger was away for over 30 s while `drain` waited for the last root. The command reported a failure, and the hub then refused every voucher as retired. `hub refuse`, `weight` and `reset` did the same after a lost answer.

The rule that an unknown outcome is no failure had been applied to transactions, and not to changes that are asked of a hub. These commands now exit with 3 once they have asked, unless the hub's denial is final. `drain` asks nothing of a hub that the ledger does not show as closed, since a stalled replica could act on that request later.

Tests: the scenarios `test_a_drain_that_took_effect_is_not_reported_as_failed` and `test_a_rule_that_took_effect_is_not_reported_as_failed`.
