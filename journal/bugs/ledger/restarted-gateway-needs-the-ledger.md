# A restarted gateway said that it was ready, and then took no payment while the ledger was away

State: fixed
Found by: the check of the promises
Cost: A gateway lists the hubs once before it listens.

The ledger went away between a restart and the first payment. Payers got 503 until it was back.

Only the first payment at a hub looked up that hub's addresses. A keeper now does so as it opens, for every live hub at which its store has taken a payment.

Test: the scenario `test_a_restarted_gateway_that_is_ready_serves_without_the_ledger`.
