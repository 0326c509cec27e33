# After a reload, a call that had accepted 250 was charged 9,000

State: fixed
Found by: an independent test of the gateway
Cost: None.

The old price was still accepted, but the call's funds were the lower of its order's limit and the new price. They are now also bounded by the price that the payment accepted, for routes and tools alike.

The test is `test_a_call_costs_no_more_than_the_price_that_its_payment_accepted`.
