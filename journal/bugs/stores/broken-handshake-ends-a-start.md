# A starting gateway exited if its database broke off a TLS handshake

State: fixed
Found by: an independent test of the connectors, by reading
Cost: A server that always hangs up in the handshake is waited for, as one that is down is.

Every error that named TLS counted as a mistake in the settings, which waiting cannot cure. So a connection that was reset in the handshake, as by a server or a balancer that restarts, ended the start.

**The fix.** A handshake whose connection is reset, closed or timed out may pass. A certificate that is refused, an alert, and a server without TLS are still mistakes.

Test: `test_a_starting_instance_waits_for_a_server_that_breaks_off_its_handshakes`.
