# A redirect to another priced route was charged if its `Location` was relative, so one answer cost twice its price

State: fixed
Found by: a tester of the clients
Cost: None.

With `Location: /rows/all/` one answer was charged once. With `all/`, `./all/`, `?page=1` or `//host/rows/all/` it was charged twice.

The gateway parsed the value as a request's target. It now resolves it against the request first.

FastAPI's own redirects name the `upstream` address, which sent a remote agent to its own loopback. In a redirect to a priced route the gateway now leaves only the path and the query.

`the_api_can_name_a_lower_cost_and_a_redirect_to_a_priced_route_is_free` has the new cases.
