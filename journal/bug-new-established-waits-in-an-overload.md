# In an overload with a failover, an established provider can wait a little over a second

State: open
Found by: the simulation, on fresh seeds

One of 40 fresh seeds of `overload`, with relays and a killed leader, answered an established provider after 1,090 ms. The story allows 1 s, not counting the hub's silence. No answer was wrong, and the voucher was served.

The cause has not been traced, and no fix was tried. After [the last fixes to that story](bug-new-few-links-share-a-thread.md), 156 other seeds had passed.

The test, expected to fail, is `an_established_provider_waits_at_most_a_second_in_an_overload_with_a_failover`.
