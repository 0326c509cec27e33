# Delisted relays said that they served, and held their providers for a minute

State: fixed
Found by: an independent test of relays
Cost: While one of its hubs does not answer, a relay reads the ledger's list every 2 s.

The hub's own port was closed to providers. `fleet set-relays` replaced all relays, and the old ones ran on. A payment waited 60 s.

**Cause.** A relay read the list once a minute. A provider looked at it only after a whole round of failed visits, but each old relay welcomed it.

**The fix.** A relay reads the list when a hub has hung up on it, and a provider when a second relay keeps it waiting.

**What is left.** The first case, with four relays and three replicas, then waited 10.2 s in one run. Why is unknown, and it is among the known issues.

Test: `test_relays_that_were_replaced_and_still_run_do_not_hold_a_provider`.
