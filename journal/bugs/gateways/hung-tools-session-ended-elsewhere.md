# A hung tool was charged if its session was ended at another gateway

State: fixed
Found by: the review of a fix, and an independent test of the gateway
Cost: With PostgreSQL, an instance that has paid calls of tools reads one record each second. Beyond about 200 stops a second, cancellations between instances are dropped, and beyond 400, ends of sessions get 503.

Only the instance that ran a call held a stop back. Another passed the end of its session on at once, and the call was charged.
A hostile payer could also push its own end out of the 4,096 stops that the store remembered, or read a tool's question at another gateway, and so have an effect unpaid.

To name the session in each call's row would have changed that row and needed an index. Instead an instance publishes the sessions of its silent calls, and the others hold an end back until that note is gone. The same record has the stops and questions. A note stays for 10 s whatever follows it, and each instance looks once a second.

[No end is held back any more.](hung-tool-stopped-at-once.md)

The tests are `test_a_stop_at_any_gateway_reaches_a_tool_that_has_fallen_silent_and_is_free` and `test_no_flood_of_cancellations_hides_the_end_of_a_session`.
