# Delisted relays said that they served, and held their providers for a minute

State: fixed
Found by: an independent test of relays
Cost: While one of its hubs does not answer, a relay reads the ledger's list every 2 s. A provider reads its hub's entry once each time that a relay keeps it waiting.

The hub's own port was closed to providers. `fleet set-relays` replaced all relays, and the old ones ran on. A payment waited 60 s.

**Cause.** A relay read the list once a minute. A provider looked at it only after a whole round of failed visits, but each old relay welcomed it.

**The fix.** A relay reads the list when a hub has hung up on it, and a provider as soon as it looks for a way around a relay. If the list then lacks that relay, the search begins anew at the first of the new ones.

**A first try** had the provider read it when a second relay kept it waiting. But old relays that had read the list welcomed nobody, so it still made a whole round of visits, with growing pauses. That took 10.2 s with three replicas, and 14.6 s with five.
**A second** only read the list at once. The round still went on through the closed replicas, which took 11 s.

Tests: `test_relays_that_were_replaced_and_still_run_do_not_hold_a_provider` and `test_a_provider_reads_the_list_of_relays_before_it_has_tried_every_closed_replica`.
