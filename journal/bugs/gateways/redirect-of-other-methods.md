# A redirect to a priced route was charged if the route was for `PUT`, or the path had a free `GET`

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: None.

FastAPI answered `PUT /items/` with a 307, which was charged, and `PUT /items` was charged again.

The gateway looked the target up for `GET` and `POST`, whatever the request was. It now looks up the request's own method, and also `GET` for a 301 to a `POST`, which most clients change.

The test is `test_a_redirect_is_free_if_its_own_method_is_priced_there` in `tests/attacks/gateway`.
