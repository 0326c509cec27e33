# Second payments that met the cap together lost their answers, and their first payments were kept

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: The provider earns nothing for a call whose payment stayed pending, unless some text was released.

Six answers became due at once, with room under the cap for one. The hub accepted all six payments, and five stayed `settlement_pending` until the next root. Their wallets declined, and each was charged 2,114 for no answer.

A call is free if its payer could not pay, but a pending payment did not count as that. It now does.

The test is `test_answers_whose_payments_meet_the_cap_together_are_free` in `tests/attacks/gateway`.
