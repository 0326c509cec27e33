# A stream that another gateway had closed was charged, and had no bill

State: fixed
Found by: an independent test of the gateway
Cost: None.

One of two gateways was paused for 9 s. Its stream ended with `meterline_closed` and a charge of about 11,000, which no wallet could check. Only a commit that succeeded wrote a bill.

The stream now gets a bill with the charge that the store has. If the store does not answer at all, the charge is unknown, and the error says so in place of a bill.

The test is `test_a_stream_that_another_gateway_has_closed_ends_with_its_bill`.
