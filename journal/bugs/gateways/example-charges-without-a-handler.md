# The FastAPI example charged twice for one answer if the URL ended in a slash

State: fixed
Found by: a tester of the clients
Cost: None.

`GET /search/` was paid for, redirected by FastAPI, and paid for again. `GET /Search` was charged for a 404.

The x402 middleware ignores case and a last slash, and charges before the router runs. Both examples now let it see only requests that have a handler.

The test is `test_an_example_service_names_a_price_only_for_what_it_serves` in `tests/interop`.
