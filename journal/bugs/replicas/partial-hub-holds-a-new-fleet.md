# A new fleet does not start while one hub has only some of its replicas running

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

**How it showed.** All of hub 0 was up, and two of hub 1's three replicas. The ledger and hub 0 waited. With all of hub 1 off, they served.

**The cause.** A new ledger waits for each hub that answers, since one at its restart barrier may have a root in the log that it has not replayed. Such a hub looked the same as one whose log was empty.

**The fix.** A waiting replica whose log holds only its founding gives its epoch as 0, and the ledger passes over it as over a silent one. It does not count as assent, since its missing peers may know more.

**The tests.** `test_a_new_fleet_starts_while_one_of_its_hubs_lacks_a_replica`. `test_a_hub_that_waits_at_its_barrier_keeps_the_ledger_from_a_second_founding` guards the other side.
