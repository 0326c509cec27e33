# Stalled uploads to a route with a `cost_header` cut every payer's time to pay to 2 s

State: fixed
Found by: the review of the gateway
Cost: None.

With 28 of 32 places stalled on such a route, a payer that paid its `due` after 4 s found its answer gone.

Those requests took the places of model calls, whose scarcity shortens the time to pay. Requests that are priced as a whole now have places of their own.

The test is `test_stalled_uploads_to_a_route_with_a_cost_header_do_not_shorten_an_honest_payers_time` in `tests/attacks/gateway`.
