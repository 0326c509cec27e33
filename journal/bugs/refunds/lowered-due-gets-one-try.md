# A `due` that credit had lowered got only one try

State: fixed
Found by: a tester of the gateway
Cost: None.

This came with [a fix](../wallets/due-again-five-times.md). A voucher for a `due` of 1,000 was lost and then refused, and credit had meanwhile left only 10 to pay. The voucher for that was overtaken once. The wallet gave up, so the call paid its first payment for no answer.

The limit of five vouchers spans the rounds of a `due`, but it was five times the newest amount, which the first voucher alone passed. It is now five times the larger of the two.

The tests are the scenario `test_an_answer_that_credit_has_made_cheaper_is_still_paid_for`, and "a due that credit has lowered is signed for again" in both wallets' tests.
