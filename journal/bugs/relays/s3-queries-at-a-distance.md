# A relay answered almost no queries about pairs once the replicas were 40 ms apart

State: fixed
Found by: the review of everything that listens on the network
Cost: None.

**How it showed.** Of 750 queries through a relay, at 50 a second, 5 were answered within 10 s.

**The cause.** A relay sends all queries on one connection, and the hub answered those one at a time, each after its own round trip between the replicas. Every batch outlasted the relay's timeout.

**The fix.** A hub works on up to 512 queries of a relay at once, and 32 of a provider, and they share their round trips. The relay asks that many together, so even its full queue is answered within a few round trips.

**The test.** `queries_through_a_relay_share_their_round_trips_between_the_replicas`.
