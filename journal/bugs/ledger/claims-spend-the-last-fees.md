# Routine claims spent the fees that presenting needed

State: fixed
Found by: a tester of ordinary faults
Cost: With 50 fees or fewer on the hot key, earnings wait in their roots until it is given more, or until `meterline claim` is run.

The hot key had six fees, and the gateway claimed each second until it had none. The hub then died and was frozen. Nothing could be presented, so 52,476 of 1,065,498 was never paid.

**The fix.** A claim has no deadline, and presenting has. So the watcher's claims leave the same 50 fees as settling does, and it logs that they wait.
The watcher checks this, and not the ledger, so instances [take turns](instances-pay-for-the-same-receipts.md).

Test: `routine_claims_leave_the_fees_that_presenting_needs`.
