# A cost with a fraction of a unit was charged as the route's `most`

State: fixed
Found by: the review of the gateway
Cost: A request whose `cost_header` cannot be read earns nothing.

`x-cost: $0.000123` was charged 123, and `$0.0001225` was charged 50,000, with nothing in the log.

The gateway read the header with the strict parser of its configuration, and took a value that it could not read for no value.

It now reads any decimal number, with or without an exponent, and rounds up to a unit. Anything else is logged and costs nothing.

The tests are `test_a_cost_with_a_fraction_of_a_unit_is_not_taken_for_the_most` in `tests/attacks/gateway`, and `an_apis_cost_is_rounded_up_to_a_unit`. `the_api_can_name_a_lower_cost_and_a_redirect_to_a_priced_route_is_free` expected `x-cost: -1` to cost `most`, and now expects it to cost nothing.
