# A wallet soon gave up on a call's later payment when a load balancer turned it away

State: fixed
Found by: a tester of the gateway
Cost: A later payment that a proxy keeps refusing fails after a minute, and not at once. A request at the wrong instance costs its connection.

In each of these cases a call was charged its first payment, and delivered nothing or broke off.

- **A `due` payment got one 429, or 33 misroutes in a row.** Only a network error or a 5xx was taken for a lost reply. Now any error without a settlement is, for 60 s. To send the same voucher again gives nothing away.
- **A stream's payment got 503 for 4 s,** while the stream itself went on. [The patience for a kept answer](../gateways/due-given-up-in-seconds.md) now holds for a stream too, until it is closed.
- **A load balancer took turns by connection,** and Node's `fetch` sent every repeat down the same one. The wrong instance now closes it.
- **In Python, the reply to a stream's payment was lost in silence.** The stream waited 30 s for that payment, which is just when the payment would have been sent again. It now waits 60 s.

The tests are `test_a_call_outlasts_a_proxy_that_turns_its_payment_away` in `tests/interop`, `test_the_wrong_instance_closes_its_connection_so_that_a_balancer_chooses_again` in `tests/attacks/gateway`, and the scenario `test_a_stream_outlasts_a_payment_whose_reply_never_comes`.
