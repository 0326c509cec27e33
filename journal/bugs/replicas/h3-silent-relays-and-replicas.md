# Three silent relays and two silent replicas of five kept a provider waiting for 13 s

State: fixed
Found by: random fault workloads on the main job
Cost: A client may have an overdue handshake open with each endpoint at once, for 3 s each; the effect on a failover with thousands of connections was not measured.

**How it showed.** `workloads/faults/silent-zone.toml` had about 30 waits of over 10 s in each run, though a majority served.

**The cause.** A client tried one endpoint at a time, and doubled its timeout after each silence, up to 4 s, so that a hub that is slow to shake hands would be reached in the end. Five silent endpoints cost 0.8 + 1 + 2 + 4 + 4 s, and after a long outage 20 s.

**The fix.** The two needs are separated. After one second of silence the search goes on to the next endpoint, and the overdue handshake runs beside it for three more. Whichever succeeds first is taken. The doubling is deleted.
Doubling only after each round, or for relays and replicas apart, cured the workload but not the case after a long outage.

**The tests.** `three_silent_relays_and_two_silent_replicas`, `after_a_long_outage_each_silent_replica_costs_only_a_second` and `a_hub_that_is_slow_to_shake_hands_is_reached`.
