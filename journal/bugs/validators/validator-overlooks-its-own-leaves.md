# Validators that restarted behind a lagging mirror overlooked their own leaves

State: fixed
Found by: an independent test of a fleet on Solana
Cost: none.

The hub was dead, so nobody could refill them. `claim` failed long after the lag had ended, although their stores had the newest root.

**Cause.** A start loaded only the roots that the ledger showed then, and one more.

**The fix.** A validator loads again whenever a missing root lands, until the ledger has passed all that its store had.

Test: `a_start_behind_a_lagging_ledger_loads_its_newest_root_when_that_shows`.
