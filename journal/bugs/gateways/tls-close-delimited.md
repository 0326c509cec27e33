# Behind `https`, an answer with no length was free if the API closed without `close_notify`

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: An API that crashes during such an answer earns its price, as it does over plain HTTP.

Python's `http.server` gave no length, and closed in good order. The payer had every byte and its price back, each time.

The TLS library reports that close as an error, which the gateway took for a crash. If only the close marks an answer's end, the gateway now takes it as that end.

The test is `test_an_answer_that_ends_with_its_tls_connection_is_charged` in `tests/attacks/gateway`.
