# A request's body could buy one route's work at another's price

State: fixed
Found by: a search of the project's own records
Cost: Where another method of a path is dearer, bodies are scanned. With `upstream_drains_bodies`, a request waits up to a second for its body, and some no longer share connections.

Rack, Laravel and others obey `_method` in a form or in JSON, and the gateway passed bodies on unread. With `upstream_drains_bodies` set wrongly, an unread body ran as an unpaid request.

To hold and parse bodies would have bounded uploads, and needed each framework's parser. But a framework reads the whole body before it routes. So the gateway scans the body as it passes, with every escape undone, and breaks it off before the piece that names a dearer method. A text that merely quotes such a form is refused too.
At first this refusal pledged a tenth of the price. An independent test showed that an honest payer's eleventh compressed request was then charged. It is now free, and [counts as an unsold answer](unpaid-work.md).

`upstream_drains_bodies` no longer vouches for a body. A connection is shared only after a body that the gateway has seen whole, and that holds nothing like a request.

The tests are `test_a_body_cannot_name_a_dearer_method`, `a_dearer_method_is_found_in_any_spelling_wherever_the_body_is_cut` and `test_a_body_that_the_api_does_not_read_is_not_run_as_a_request`. For the query and `allow_fields` they are `test_a_parameter_cannot_turn_a_free_route_into_a_priced_one` and `a_wrong_file_is_told_what_to_change`.
