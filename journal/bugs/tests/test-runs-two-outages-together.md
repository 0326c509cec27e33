# A test made one payment wait through two outages of a whole hub

State: fixed
Found by: a test that failed on a starved machine
Cost: None.

`a_group_restarted_under_a_wrong_name_stops_and_comes_to_no_harm` failed in 2 of 3 runs of its suite on a starved machine. A payment's outcome was unknown after the client's 15 s.

The test stops every replica of the hub twice. It began the second outage as soon as the fleet was ready, when a client could still be in its backoff. In one failure the outages lasted 5 and 8 s, with less than 1 s between them, and a payment had to outlast both. Nothing promises that.

The test now demands that each payer is served after each outage. With each outage made 7 s longer, the old test failed in 5 runs of 8, and the new one in none of 8.

In the other failure a single outage lasted 20 s, because each start of a replica took 8 s or more. The test would still fail then. We did not trace those slow starts. A start syncs its folder, and looks at the witnesses and watermarks of all of its user's nodes, and that machine had about 15,000 from other tests.
