# A `due` whose request was cut off became credit for other calls, and its own call failed

State: fixed
Found by: a tester of the gateway
Cost: If that payer never comes back, its payment is credit only when the answer is dropped.

A call was worth 4,000 under a ceiling of 5,000. A proxy died while its `due` was undecided, and was back 8 s later. The payment had become credit, and another call had spent it. The first call could not pay again within its ceiling, so it was charged its first payment for no answer.

A payment for a call under way is now decided in a task of its own, one at a time for each call, and joins that call's funds even if its request has gone. The answer is then charged only when its payer fetches it.

The test is the scenario `test_a_due_whose_request_is_cut_does_not_pay_for_other_calls`.
