# A hostile site could make closing a Python stream hang for ever

State: fixed
Found by: the review of the gateway
Cost: None.

A site answered a stream's payment with a body that never ended. Closing the stream waited for that, and the body was kept in memory.

Both transports read the whole answer to a payment, and waited for it with no deadline. They now read only a short body, and a stream waits at most 30 s for its payment, since a site can also trickle the head. The asyncio transport then cancels the payment. The blocking one cannot, and leaves it to a daemon thread.

The test is `test_a_stream_can_be_closed_whatever_the_site_answers_to_its_payment` in `tests/attacks/gateway`.
