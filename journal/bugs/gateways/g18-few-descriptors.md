# Idle strangers could shut a gateway or a facilitator whose limit on open files was low

State: fixed
Found by: the review of the gateway
Cost: With a hard `ulimit -n` below 16,896 a gateway takes fewer than its default 8,192 connections, and warns of it.

With 512 descriptors and 600 idle connections, a payer got no answer in 30 s.

The server closes idle connections only when it has `max_connections`, and it ran out of descriptors before that. Its store and its links to the hubs then had none either.

Both programs now keep 512 descriptors for themselves, or three quarters of a very low limit, and fit their connections to the rest. A gateway counts two for each client. Its connections to the API have a bound of their own, since a call can outlive its client.

The tests are `test_idle_strangers_keep_nobody_out_when_descriptors_are_few` and `test_idle_strangers_do_not_shut_a_facilitator_whose_descriptors_are_few` in `tests/attacks/gateway`.
