# A wallet gave up on a `due` payment after 2.5 s, and the call was charged with no answer

State: fixed
Found by: a tester of the clients
Cost: A call whose gateway dies while its answer is due fails after a minute, and not after 2.5 s.

A load balancer was away for 4 s. Each try failed at once, so the wallet used all five while the gateway still kept the answer.

The limit on tries is there because a provider could take each voucher and ask for another. To send the same voucher again gives nothing away. So a payment for a kept answer that gets no reply now uses up no try for 60 s, which is how long a gateway keeps the answer by default. A longer outage is [a lost answer](last-bytes-in-doubt.md). [A later fix](../wallets/payment-given-up-at-a-proxy.md) did the same for a stream's payments.

The test is the case `a longer outage` of `test_an_answer_that_took_the_last_unit_is_fetched_after_a_lost_reply` in `tests/interop`.
