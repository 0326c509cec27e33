# A payment that was refused at one instance could be charged later by another that had it in flight

State: fixed
Found by: a tester of the voids
Cost: A refusal that may pass takes one more round trip to the hub, and one void. A payment whose request has gone may now end uncharged where it became credit. Not measured.

A payer's deposit was used up. Its header went to one of two gateways, which was killed before it had the hub's answer. The same header then got `insufficient_funds` from the other. The payer topped up, the first gateway was restarted, and 5 s later the step was charged, as credit.

A void ended one attempt, and each instance makes its own. And an instance found out what became of an attempt by sending it again under a new stamp, which could make it paid.

The fix has three parts. A void now ends the earlier copies of every attempt at its voucher. A gateway or facilitator has the voucher voided before it passes on a refusal that may pass, by sending it as a repeat with a price of 0. And an attempt whose request has gone is stamped as older than every void. If the hub puts it off, it goes on with a price of 0, which fetches a receipt that exists and cannot earn one.

An earlier try used the price of 0 alone. It left a copy that is stalled in the network, and it left unpaid every payment that had never reached its hub. A request that a server still has open, or has not read yet, can still be paid. It has the same bytes as a retry after a top-up, which must succeed, and it gets an answer of its own.

The tests are `test_a_payment_that_one_instance_refused_is_not_charged_by_another` and `test_a_copy_that_another_instance_left_on_its_way_is_not_charged_after_a_refusal` in `tests/scenarios/test_gateway.py`, and `a_void_ends_the_earlier_copies_of_every_attempt_at_its_voucher`.
