# A running call's payment was turned away at the bound on undecided payments

State: fixed
Found by: a search of the project's own records
Cost: 256 of the 16,384 places that a hub keeps for accounts' first payments can go to calls under way.

While an account had 2,048 undecided payments, a stream's next payment got 503. New calls and running ones shared the same places, although a running call [once had a spare one](../../measurements/eased-tests.md).

An attempt's row does not name its call, so one place for each call would have changed the format. Running and due calls now share 2,048 further places of their account's.
That was not enough. The restored test met a second bound, on the requests that wait for a silent hub, so later payments have a line of their own there too.

The tests are `a_call_that_is_under_way_has_spare_places_and_no_more`, `half_of_a_hub_is_kept_for_each_accounts_first_payments` and `test_a_running_calls_payment_is_not_turned_away_at_the_bound`. `test_a_call_can_be_paid_at_the_bound_on_undecided_payments` again allows no 503.
