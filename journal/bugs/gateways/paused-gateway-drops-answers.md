# A gateway that was paused dropped the answer of a payer that had paid at once, and kept its first payment

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: While the store is stalled, unpaid calls keep their places for longer than `payment_timeout_s`.

A gateway was paused for 8 s just after it had asked for a payment, with `payment_timeout_s = 5`. The payment waited in its socket. It then answered `answer_expired`, and charged 2,123.

The time to pay went by the clock. A call now adds to it the time for which its ticks were late, or the store was stalled. We did not make such a call free, since a payer that would not have paid anyway would gain from every hiccup.

The test is `test_a_pause_of_the_gateway_is_not_the_payers_time_to_pay` in `tests/attacks/gateway`. The stalled store was found by reading, and has no test.
