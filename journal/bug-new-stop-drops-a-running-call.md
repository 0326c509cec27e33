# A stop dropped a running call whose connection was lost

State: fixed
Found by: an independent test of the gateway
Cost: A stopping gateway answers 503 for longer before it closes its port.

With `drain_s = 30`, SIGTERM ended such a call at once, and its retry got 410. The drain waited for connections and for model calls only. It now waits for every paid request.

The test is `test_a_stop_waits_for_a_call_whose_connection_is_lost`.
