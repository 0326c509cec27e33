# A gateway said that it was ready after a restart beside a dead hub, and after its relay had left a payment unanswered

State: fixed
Found by: a tester of operations
Cost: A gateway connects to each hub that has paid it when it starts, and not at the first payment.

`/readyz` was 200, and `HubBlocked` was silent, while nobody could pay. [The check](o10-gateway-ready-but-unpayable.md) knew of a hub's absence only from a connection that had failed. A restarted gateway had not tried one yet, and a relay keeps its connections while its hub runs but has no lease.

The gateway now connects by itself to each hub that has paid it. It also counts a hub as blocked from when that leaves a payment unanswered until it answers one. The gateway keeps sending that payment, so it becomes ready again with no new payer. An idle gateway needed [a fix in the relay](../relays/idle-gateway-behind-a-relay.md).

The tests are `test_a_gateway_that_starts_beside_a_dead_hub_is_not_ready_until_that_is_back` and `test_a_gateway_whose_hub_has_no_lease_is_not_ready_until_it_has_one` in `tests/scenarios`.
