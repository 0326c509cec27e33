# A restart ended the grace of old prices

State: fixed
Found by: a search of the project's own records
Cost: A file `replaced-prices` in the gateway's folder, or one record in the database. During the grace, an unpaid request to a model is parsed twice.

A gateway that restarted just after a reload refused, uncharged, a payment at the price that it had just named. The replaced prices were only in memory. A reload now saves them, without any model's address or key, and a start reads them.
Prices that a restart itself replaces get no grace, so a restart is still the way to end a wrong price at once.

A stock client could also be told a model's lower price, and then refuse the higher one at a gateway that had not been reloaded. A 402 now names the higher amount, as it does for routes.

The tests are `test_replaced_prices_stay_good_through_a_restart` and `test_a_price_that_was_just_named_stays_good_through_a_restart`.
