# Over HTTP/1.0 with keep-alive, a connection was reset after a whole answer, which could drop that answer's end

State: fixed
Found by: a tester of the gateway, by reading
Cost: A connection of HTTP/1.0 carries one request.

[Such a connection is reset](g15-http-1-0.md) unless hyper shuts it down after an answer. With keep-alive hyper left it open, so an eviction, a timeout or a kill reset it later. A reset drops what a slow reader has not yet received of an answer that has been charged.

The server now ends every such connection in good order after its answer.

The test is `test_a_connection_of_http_1_0_ends_in_good_order_after_a_whole_answer` in `tests/attacks/gateway`.
