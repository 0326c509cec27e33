# A ledger's replica that stopped made a hub's replica exit

State: fixed
Found by: seed 5 of the simulation's story `dead-hub`, after a change that reshuffled it
Cost: none.

**How it showed.** The disk of the ledger's leader failed just after a hub's replica had started. That replica exited, saying that its key was no hub's. No release had this bug.

**The cause.** The task that dismisses a replaced validator also ended when the ledger's machine did, and each of its endings meant `NotAdmitted`. A hub believes that word at its one check of its key.

**The fix.** A replica that is stopping says `Elsewhere`.

**The test.** `a_replica_that_stops_tells_no_hub_that_its_key_is_wrong`.
