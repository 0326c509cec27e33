# A gateway's crash pledged the price of an answer that it had not sent

State: fixed
Found by: a reading of the gateway's code
Cost: None.

When the charge for a due answer was taken back, it was always pledged, with the first payment on top. That guards against a payer who crowds its own answers out of the store. But no payer chooses when a gateway stops or dies, so those cases now pledge nothing.

The test is `a_due_answer_that_its_gateway_never_sent_pledges_nothing`.
