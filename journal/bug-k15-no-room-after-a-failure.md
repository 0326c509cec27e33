# If two replicas lack the CPU or the descriptors for the whole load, the loss of the third lasts until it is back

State: open
Found by: a search of the project's own records

**How it shows.** With 40,000 direct connections and 20,000 descriptors on each of three replicas, a fault of 15 s cost 18 s. Where the two that were left lacked CPU, one cost 29 s. No answer was wrong.

**The cause.** The failed replica's clients move to the others, and those that find no room wait. No rule can make room that the machines do not have.

**What was done.** The alert `HubHasNoRoomForAFailure` says when a hub's connections would not fit on one replica fewer. It has not been run in Prometheus, and it is not a fix. Nothing warns of too little CPU, since no replica knows its own limit.

**What is left to try.** Let a replica report how much of its CPU its load takes, and alert on that too.

**The test.** No test that fits CI shows the outage. With 40 providers and room for 32, the connections took turns and nobody waited 10 s.
`test_an_alert_says_when_a_hubs_load_would_not_fit_on_one_replica_fewer` shows only that the warning is missing.
