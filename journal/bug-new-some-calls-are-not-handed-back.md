# Some calls wait 25 s at an instance that has lost its hub or its store

State: open
Symptom: A call can wait 25 s at an instance that has lost its hub or its store, if it has `seq` 0, goes through a facilitator, or has an answer that is not kept or is over 64 KiB.
Found by: a review of [the fix for all other calls](bug-new-call-waits-at-an-instance-without-its-hub.md)

An instance cannot tell its own fault from a failover. Other calls are handed back after 4 s, since their wallets ask again and nginx picks another instance. These wait out a failover instead.

Tests, expected to fail: `test_an_order_that_nobody_repeats_waits_no_10_s_for_a_lost_hub` and `test_no_answer_waits_10_s_at_an_instance_with_no_store`.
