# After a failover, providers gave up handshakes that were only queueing

State: fixed
Found by: a search of the project's own records
Cost: A client with no connection may have three overdue handshakes open with each endpoint, and not one.

**How it showed.** In one run of `market-failover.toml` on a starved machine, a relay's death cost 16.9 s. Against a scripted hub whose survivors need 6 s for the handshakes of 600 providers that share nothing, not all of those had moved after 10 s.

**The cause.** A provider that has only one link cannot tell a queueing handshake from a lost one. It gave each up after 4 s and went to the back of the queue, while the server still did the work.

**The fix.** After 4 s the endpoint is tried again as before, but the old handshake goes on until 10 s have passed. Whichever succeeds first is taken.

The scripted hub shows one way to that outage. We have not shown that it was the way in the recorded run, whose generator was itself 2 s late, and `market-failover.toml` was not run again at its size for this fix. The 547 violations of another run were not recorded by kind, and remain unexplained.

**The test.** `providers_that_share_nothing_all_move_within_ten_seconds_if_handshakes_are_slow`.
