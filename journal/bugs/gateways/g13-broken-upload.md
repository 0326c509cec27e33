# A payer that broke its own upload got the work and its money back

State: fixed
Found by: the review of the gateway
Cost: An honest payer whose upload breaks after the API has its request now pays too, since the two cannot be told apart.

A payer sent a request's head to an API that acts on the head, and then hung up or sent a bad chunk. The API worked, and the price became credit.

The gateway took every failure of a request for the API's. It now notes how an upload ended, and a request whose payer broke it earns its price. An upload that breaks before the API has the request is credit.

The test is `test_a_payer_that_breaks_its_upload_while_the_api_works_has_paid` in `tests/attacks/gateway`.
