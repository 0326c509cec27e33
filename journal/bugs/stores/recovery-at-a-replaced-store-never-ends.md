# `Keeper::recover` never returned if its store had been replaced

State: fixed
Found by: a review of waits with no deadline
Cost: None.

Each round of recovery checks that the ledger names this store, and that it is no old copy. If another store was named, the round logged that and was repeated for ever. If the store was an old copy, the task of the rounds ended and its error was dropped. Either way the caller waited without end.

**The fix.** Such a round gives its error to every caller that waits, and the task goes on. A caller still waits for as long as no validator answers, as `recover` says, and `accept` bounds that.

Test: `a_recovery_ends_if_its_store_has_been_replaced`.
