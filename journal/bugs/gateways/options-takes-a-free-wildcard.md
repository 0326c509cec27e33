# `OPTIONS` got a priced answer through a free wildcard

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: On a path that a route prices, other methods get 404 unless a route names them or that exact path.

With a priced `GET /api/search` above a free `/api/*`, `OPTIONS /api/search` took the free route. A Django view runs for every method, so it gave the priced answer.

A free wildcard that names no method now leaves out the paths that an earlier route prices. A route that names its method still matches, since the provider has then said that this method is free.

The test is `another_method_on_a_priced_path_is_free_only_if_a_route_names_it`.
