# Behind a relay, a gateway stayed ready at a hub that had no lease until one payment had failed

State: fixed
Found by: a tester of operations
Cost: After 10 s with no serving replica, a relay's idle providers look for another way to the hub, as they do when it is dead.

The hub's replicas ran, but did not serve. The relay took that for a failover, however long it lasted, and answered the gateway's pings as usual. So `/readyz` was 200 until a payment had waited 25 s. No money was lost.

[A fix in the gateway](../gateways/ready-beside-a-silent-hub.md) had cured the time after that payment, but an idle gateway had nothing to go by. A relay now says `CutOff` once it has had no connection to a hub for the 10 s that a failover may take. It says the same to every ping until it has one again, since a `Pong` would take that back.

The second case of `test_a_gateway_whose_hub_has_no_lease_is_not_ready_until_it_has_one` in `tests/scenarios/test_gateway.py` fails without the fix.
