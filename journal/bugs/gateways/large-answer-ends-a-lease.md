# A large answer on a narrow link cost a live instance its calls

State: fixed
Found by: an independent test of a provider's tools
Cost: One more connection, from the first time that a commit with an answer takes over a second.

An answer of 16 MB took 8 s to reach the database. The lease has 6 s, and was renewed only by the same writer's commits. Another instance then closed this one's running stream.

While a commit with answers is under way, the lease is now renewed on a connection of its own.

Test: `test_an_instance_keeps_its_lease_while_it_sends_an_answer`.
