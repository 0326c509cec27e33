# A gateway refused a willing payer's second payment for a reason of its own, dropped the answer, and kept the first payment

State: fixed
Found by: a tester of the clients
Cost: The provider earns nothing for a call whose payment it could not take, unless some text was released.

The holder of a shared count was stopped during a call at a member. The `due` payment was refused as over the cap, the wallet declined, and it was charged 4,149 for no answer.

The call never heard of the refusal, and took the decline for the payer's choice. It is now told when a payment of its own is turned away for the cap, a freeze or a drained hub. If it then ends with nothing released, it is free.

The test is `test_a_call_whose_payment_the_gateway_turns_away_is_free` in `tests/attacks/gateway`.
