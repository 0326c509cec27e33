# Some calls wait 25 s at an instance that has lost its hub or its store

State: open
Symptom: A call can wait 25 s at an instance that has lost its hub or its store, if it has `seq` 0, goes through a facilitator, or has an answer that is not kept or is over 64 KiB.
Found by: a review of [the fix for all other calls](../hubs/call-waits-at-an-instance-without-its-hub.md)

An instance cannot tell its own fault from a failover. Other calls are handed back after 4 s, since their wallets ask again and nginx picks another instance. These wait out a failover instead.

We tried handing them all back after 4 s. The tests below then passed. But a hub's pause or a database's restart of 8 s gave 503 to a call with `seq` 0, an unkept answer and a large one, all of which are served today. The first is never repeated, and the work of the other two is lost.
A facilitator has no check by which a balancer would send the retry elsewhere. A large answer could be read to its end and stored, as a small one is, which was not built.

Tests, expected to fail: `test_an_order_that_nobody_repeats_waits_no_10_s_for_a_lost_hub` and `test_no_answer_waits_10_s_at_an_instance_with_no_store`.
