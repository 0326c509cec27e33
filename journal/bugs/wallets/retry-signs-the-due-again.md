# After a lost reply, a wallet signed a whole `due` again, and could pass its ceiling with the answer paid for

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: One more request if the lost payment turns out not to have been made.

A call cost 20,059, under a ceiling of 30,000. The reply to its `due` payment was lost. The wallet's retry ended in `over_ceiling`, so the call was charged in full and gave no answer.

The gateway hands a kept answer over for any fresh step. So when a voucher that was sent again turns out to be spent, both wallets now sign a step of 1. If the answer is then still due, they pay that.

The test is `test_an_answer_whose_payment_lost_its_reply_is_fetched_within_the_ceiling` in `tests/interop`.
