# A test that counts a relay's connections stalled its own proxy

State: fixed
Found by: a test that failed on a starved machine
Cost: None.

`a_gate_needs_no_connection_to_a_hub_for_payments_or_queries` once failed with "1 were replaced".

The test's proxy in front of the hub ran on the test's only thread, and starting a gateway blocks that thread. So while the second gateway started, the relay heard nothing from the hub. It rightly dialled again, and gave up some of those handshakes. The test counted them as connections that the gateway had caused.

The proxy now runs on other threads. No assertion, limit or load changed.

With the second gateway's start made 3.5 to 9 s slower, the old test failed in 6 runs of 6, and the new one in none of 6. With 2.5 s both passed 5 runs. Those failures were at the assertion before the one that first failed, so this is the likely cause of that first failure and not a proven one. A hub that is itself starved for seconds can still make the relay dial again.
