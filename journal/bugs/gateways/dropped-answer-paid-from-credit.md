# An answer that was dropped unpaid was then charged in full from its payer's credit

State: fixed
Found by: a tester of the gateway
Cost: A provider gets no more than a call's funds for an answer that it drops.

While an answer was due, another call ended and left credit. The deposit could not pay the `due`, or the wallet's owner declined it. The gateway dropped the answer, and its bill then drew the missing amount from that credit.

A dropped answer is now charged only its funds, as the documents said. And `insufficient_funds` at an answer's URL now names the credit. If that and the rest of the deposit are enough, the wallets answer the challenge, so that the call draws on the credit, and pay what is still due.

The tests are the scenarios `test_an_answer_that_is_dropped_is_not_paid_for_with_credit` and `test_an_answer_is_paid_for_with_credit_that_came_after_it_was_due`, and in TypeScript "an answer is paid for with credit only if the deposit makes up the rest".
