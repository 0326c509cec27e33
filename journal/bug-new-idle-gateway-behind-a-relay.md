# Behind a relay, a gateway stays ready at a hub that has no lease until one payment has failed

State: open
Found by: a tester of operations

The hub's replicas run, but do not serve. The relay takes that for a failover, and answers the gateway's pings as usual. So `/readyz` is 200 until a payment has waited 25 s. No money is lost.

[A fix in the gateway](bug-new-ready-beside-a-silent-hub.md) cured the time after that payment, but an idle gateway has nothing to go by. What is left to try is that a relay says `CutOff` once it has had no serving replica for longer than a failover takes.

The second case of `test_a_gateway_whose_hub_has_no_lease_is_not_ready_until_it_has_one` in `tests/scenarios/test_gateway.py` shows it.
