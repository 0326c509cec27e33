# A shortage of threads ended a gateway

State: fixed
Found by: a review of [the same fix for hubs](../hubs/shortage-of-threads-ends-a-hub.md)
Cost: One idle thread, which wakes every 2 s.

Large requests and answers are handled by `spawn_blocking`, whose threads end after 10 s without work. If none is left and the system refuses a new one, it panics. One unpaid request of 200 KB then ended a gateway on PostgreSQL.

While it has any thread, it waits for that one instead. So a gateway, a facilitator and a proxy now keep one in use, which also covers what their libraries start.

The test is `test_a_gateway_that_is_refused_threads_reads_a_large_request`.
