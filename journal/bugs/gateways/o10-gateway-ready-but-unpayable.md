# A gateway's `/readyz` was 200 while nobody could pay it

State: fixed
Found by: a trial of the operator's procedures
Cost: An instance whose hubs are all closed asks the ledger for the list of hubs every 5 s.

After its only hub was drained, every payment got 402 while `/readyz` said 200 and `till_blocked` was 0. At a frozen hub it went back to 200 when the window closed.

The check did not know of draining, and took an empty list of hubs for health, although a keeper drops a hub from that list once it has paid out.

The till now remembers the hubs that are frozen or that have refused as retired. If all of its hubs are closed, it is ready only while the ledger lists another. Without that exception a load balancer would never again send it the payers who have moved. The ledger does not show draining, so a restarted instance learns of it from its first refusal.

The tests are `test_a_gateway_whose_only_hub_is_drained_is_not_ready` and `test_a_gateway_whose_only_hub_is_frozen_is_not_ready` in `tests/scenarios/test_gateway.py`.
