# A stream whose first payment was under way when its gateway was stopped could not make its second

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: None.

The signal came while the payment waited for its hub. The listener closed at once, and the stream then began and ended as `unreachable`.

A stopping gateway listened on only for calls that had been admitted. It now also waits for requests to a model that have not got that far.

The test is `test_a_stream_whose_first_payment_is_under_way_at_a_stop_can_pay` in `tests/attacks/gateway`.
