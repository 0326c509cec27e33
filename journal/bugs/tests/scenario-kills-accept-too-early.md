# Three scenarios could kill `accept` before it had sent its voucher

State: fixed
Found by: a search for tests that fail now and then
Cost: None.

The scenarios of a hidden receipt begin with a payment whose answer is lost. They ran `accept`, and killed it after 6 s. While other programs took most of their cores, all three failed with "the lost step is in no root", since the hub had not got the voucher by then.
One of them is expected to fail, but not in that way. The system did nothing wrong.

They still leave `accept` running for 6 s, and now also wait until the hub has issued the receipt.

With an `accept` that starts 7 s late, all three failed before the change, and none after it. The tests are `test_a_hidden_receipt_is_presented` and `test_a_hidden_receipt_that_missed_the_window_is_reported`.
