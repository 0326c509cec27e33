# The proxy counted charged calls as free, and free ones as charged

State: fixed
Found by: an independent test of the clients
Cost: A call that a balancer turns away after its order has left counts against its key, as does the first call of a route that has become free.

A provider's nginx had its own page for 404, which dropped the settlement. A key with a budget of 1,000 was charged 10,000, and `payments` said 0. The other way round, answers that the API broke off were listed as surely charged, and used up their key's budget, although they were free.

Both stored a guess as a fact. An order that gets no settlement now counts as "up to" its limit, unless the answer is a gateway's own refusal. A fixed price is counted only once its answer has ended. After a break it is "up to" that, or nothing if the server says so.

Tests: `test_an_error_page_in_place_of_a_paid_answer_counts_against_its_key` and `test_an_answer_that_broke_off_counts_only_if_it_may_be_charged`.
