# A gateway that was told to stop ended every stream that pays as it goes, instead of giving it 10 s

State: fixed
Found by: a tester of the clients
Cost: For up to 10 s a stopping gateway answers new requests with 503, where it used to refuse their connections.

After SIGTERM a stream of 1,500 tokens gave 100, hung for 10 s, and failed as `unreachable`.

The server closed its listener at once, and a call pays through a second connection. The gateway now takes connections until its model calls have ended, within the same 10 s, and serves only their payments.

The test is `test_a_gateway_that_is_stopping_takes_the_payments_of_its_streams` in `tests/attacks/gateway`.
