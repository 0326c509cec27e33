# Sixteen small uploads of unknown length stalled the proxy

State: fixed
Found by: an independent test of the clients
Cost: None.

Each reserved the 64 MiB that it might have had. It now does so only once it has outgrown its connection's buffer.

The test is `test_small_uploads_of_unknown_length_hold_up_nobody_at_the_proxy`.
