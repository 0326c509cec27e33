# A stop dropped a running call whose connection was lost

State: fixed
Found by: an independent test of the gateway
Cost: None.

With `drain_s = 30`, SIGTERM ended such a call at once, and its retry got 410. The drain waited for connections and for model calls only. It now also waits for every task of paid work, after its connections.

A first attempt kept the port open for those calls, although they need no second connection. A test that waits for the port to close showed that.

The test is `test_a_stop_waits_for_a_call_whose_connection_is_lost`.
