# A payer that stalled its upload got the work and its money back

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: An honest payer is charged if it is still uploading after `upstream_timeout_s`, or is a second behind 16 KiB/s when the API fails.

An API acted on a request's head and waited for the body. The payer sent nothing more, and after `upstream_timeout_s` it had a 504 and its price as credit.

Only an upload that broke was blamed on its payer. The gateway now also notes whether the API is waiting for the payer. It then charges for its own timeout, and, if the payer has stalled for a second, for a closed connection or a 408. An API that has stopped reading is not waiting for the payer, so its failure is still credit.

The test is `test_a_payer_that_stalls_its_upload_while_the_api_works_has_paid` in `tests/attacks/gateway`.

The first version also blamed a payer for a pause of the gateway itself, as a tester found. That time no longer counts. The test is `test_a_pause_of_the_gateway_is_not_taken_for_a_stalled_upload`.

A payer that uploads steadily until the API's own deadline has credit. That breaks no promise: line `G2` of [the promises](../../../tests/promises/promises.md) requires credit for every status of 400 or more, and the payer gets nothing but the API's own error, as for any other request that the API fails after some work. We tried charging it when the API answers 408, and undid that: a tester showed that an honest payer on a slow line then pays for a request that a stock server has failed without any work, although a status of 400 or more is promised to be credit. The gateway sees the same from both payers. A provider whose API works on a request's head can set `upstream_timeout_s` below that deadline, or name the work's cost in a `cost_header`, and is then paid. The tests are `test_a_steady_upload_that_meets_the_apis_deadline_is_credit` and `test_a_provider_can_charge_a_steady_upload_that_never_ends`.
