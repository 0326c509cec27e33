# A hub that did not answer a payer, and went on posting roots, kept that payer's deposit

State: fixed
Found by: a tester of the promises
Cost: `withdraw` at a hub that is down pays a fee, leaves its request standing and exits with 3, where it used to exit with 1.

The hub's public port was out of the payer's reach. `withdraw` failed without sending its request, and `exit` said to withdraw, because the hub was posting roots. So 1,000,000 stayed locked for longer than a whole notice for replacing a validator.

The command asked the hub first, so as to leave no request waiting at a hub that is down. That made the hub's answer a condition of leaving it. The request is now always sent. Sending it only if roots are arriving was considered, but a hub could post seldom on purpose.

Test: the scenario `test_a_payer_can_leave_a_hub_that_shuts_out_its_clients_and_posts_roots`.
