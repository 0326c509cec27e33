# A payer that gave up on a hung API was charged, though the API then failed

State: fixed
Found by: the review of the gateway
Cost: Each paid request has a task of its own, and an API no longer sees a hang-up until it has sent something more. Not measured.

An API took a request and closed after 3 s with no answer. A payer with a timeout of 10 s had credit, and one with a timeout of 1 s was charged.

A hang-up dropped the request, and dropping it spent its price. The request now runs in a task of its own, and after a hang-up the API's next move decides: more of an answer earns the price, and a failure leaves it as credit.

The test is `test_a_payer_that_gives_up_on_a_hung_api_pays_only_if_that_goes_on_to_answer` in `tests/attacks/gateway`.
