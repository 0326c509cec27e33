# If two replicas lack the CPU or the descriptors for the whole load, the loss of the third lasts until it is back

State: open
Symptom: If the remaining replicas lack the CPU or the file descriptors for the whole load, payments are delayed until the failed one is back. Leave room for a failure.
Found by: a search of the project's own records

**How it shows.** With 40,000 direct connections and 20,000 descriptors on each of three replicas, a fault of 15 s cost 18 s. Where the two that were left lacked CPU, one cost 29 s. No answer was wrong.

**The cause.** The failed replica's clients move to the others, and those that find no room wait. No rule can make room that the machines do not have.
The `no-room` story offers 2.7 times what one replica can check, and two are left. So at least 26% of what is offered after the failure cannot be checked, whatever the links and queues do, and every receipt needs its check (R1). No fix is possible for that load, short of refusing it beforehand.

**What was done.** The alerts `HubHasNoRoomForAFailure` and `HubHasNoCpuForAFailure` say when a hub's connections or its CPU time would not fit on one replica fewer.
Neither has been run in Prometheus, and they are not a fix. The second does not see other programs on the same cores, nor one thread that is at its limit.

**What is left to try.** A hub could take only the load that one replica fewer can carry. That would shed the same vouchers all the time, and not only during a fault.

**The test.** `a_failover_ends_although_the_load_needed_every_replica` shows the lack of CPU in the simulation. `replicas_that_lack_room_for_a_failure_serve_at_their_limit_and_starve_nobody` bounds the harm. No test that fits CI shows the lack of descriptors: with 40 providers and room for 32, the connections took turns and nobody waited 10 s.
