# Both middleware examples did their priced work for `HEAD`, unpaid

State: fixed
Found by: the review of the gateway
Cost: None.

`GET /search` got 402, and `HEAD /search` got 200 and ran the handler.

The examples priced `GET /search`, and the x402 middlewares match a method exactly, while the frameworks run a `GET` handler for `HEAD`. The examples now price the path for every method, and the guide says to.

The test is `test_the_example_services_do_not_work_for_nothing_on_head` in `tests/attacks/gateway`.
