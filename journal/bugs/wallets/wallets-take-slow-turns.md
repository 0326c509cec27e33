# Many wallets on one account made only a few calls a second

State: fixed
Found by: a search of the project's own records
Cost: A call near the front of the queue asks up to 50 times a second.

The server funds short calls in order, so all wait for the first to ask again. A call's pause grew with its wait, up to a second, and the first has waited longest.

The pause is now at most 20 ms for each call that is ahead. In one run each on a busy machine, 120 calls of 40 wallets took 5.5 s, and 19.4 s before.

The tests are `test_a_call_that_is_next_in_the_queue_asks_often_however_long_it_has_waited` and `test_many_wallets_on_one_account_are_all_served`.
