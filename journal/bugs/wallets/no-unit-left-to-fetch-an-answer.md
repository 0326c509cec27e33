# After a lost reply, a wallet whose limit the call had reached exactly could not fetch the answer that it had paid for

State: fixed
Found by: a tester of the gateway's fixes
Cost: None. The fetch used to take a step of 1, and now takes no money.

A `due` payment reached the wallet's ceiling or budget exactly, and its reply was lost. The wallet could not sign the step of 1 that fetched the kept answer, and had been charged 1,000 for nothing. The same happened at any limit if a proxy put a 502 in place of the lost reply, since the wallet then gave up at once.

The gateway handed a kept answer over only for a fresh step. Every refusal at an answer's URL now has a challenge. A wallet that has lost a reply sends its voucher again, signs the challenge in the refusal, and gets the answer. That needs no money, no room in a limit, no approval and no receipt from the hub. A proxy's 5xx to a payment during a call now counts as a lost reply. If the voucher had never arrived, the answer is due again, and the wallet pays that up to five times.

A first fix gave the challenge only with the refusal of a step of 1. It cured a spent deposit, but not a wallet that would not sign that step.

The test is `test_an_answer_that_took_the_last_unit_is_fetched_after_a_lost_reply` in `tests/interop/test_lost_messages.py`.
