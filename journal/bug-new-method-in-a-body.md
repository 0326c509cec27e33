# A `_method` in a request's body can buy one route's work at another's price

State: open
Symptom: If your framework obeys `_method` in a request's body, a payer can have a dearer method's work at the price of a POST. With `upstream_drains_bodies` set wrongly, a body can run as an unpaid request.
Found by: a search of the project's own records

The gateway now refuses a `_method` in the query that names another priced route, and does not start with `n_predict`, `best_of` or `background` in `allow_fields`. The tests of those are `test_a_parameter_cannot_turn_a_free_route_into_a_priced_one` and `a_wrong_file_is_told_what_to_change`.

Bodies are streamed unread. To refuse the parameter there, the gateway would have to hold and parse forms, multipart bodies and JSON on each path whose methods differ in price. That has not been tried.

`tests/scenarios/test_unfair_charges.py` shows it.
