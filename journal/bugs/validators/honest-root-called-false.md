# Validators call an honest root false after the limit on pairs is raised

State: fixed
Found by: an independent test of the core
Cost: A root that is over the limit costs a validator one more read of the ledger.

**How it showed.** Validators were cut off from the ledger during `hub raise-max-pairs`. They refused the next root as false, which fires an alert whose runbook leads to a freeze. A later offer of the same root was signed.

**The cause.** An offer waits for the hub's feed, but the limit comes from the list of hubs, which may lag.

**The fix.** Before that refusal a validator reads the list again. Unless the ledger confirms the limit, it answers that it is behind.

**The test.** `a_root_is_not_called_false_for_a_limit_that_the_ledger_has_raised`.
