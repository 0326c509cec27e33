# A payment that was refused at one instance can be charged later by another that had it in flight

State: open
Found by: a tester of the voids

A payer's deposit was used up. Its header went to one of two gateways, which was killed before it had the hub's answer. The same header then got `insufficient_funds` from the other. The payer topped up, the first gateway was restarted, and 5 s later the step was charged. It is credit at that gateway, so no money is lost, but the refusal was not true for good.

A void ends one attempt, and each instance makes its own. An instance finds out what became of an attempt by sending it again, which can make it paid.

One fix was tried: an attempt that nobody waits for is first sent with a price of 0, which the hub must refuse as early, voiding its earlier copies, unless the voucher is spent. That cured the case above. It was not kept, for two reasons. It broke `a_payment_whose_gate_died_before_the_hub_answered_becomes_credit`, since a payment that had never reached its hub then ends unpaid and not as credit. And it leaves the same wrong answer for a first copy that is stalled in a replica, or that a live instance is still sending after a hang-up. A whole fix needs voids that name a voucher and not an attempt, which changes the hub's protocol.

`test_a_payment_that_one_instance_refused_is_not_charged_by_another` in `tests/scenarios/test_gateway.py` shows it.
