# A payer that kept uploading until the API answered 408 got the work and its money back

State: fixed
Found by: a tester of the gateway's fixes, by reading
Cost: An honest payer is charged if it is still uploading when the API answers 408.

An API acted on a request's head. The payer sent an endless body, at more than the rate below which it counts as [stalled](bug-new-stalled-upload-is-free.md). At its own deadline the API answered 408, and the price was credit.

The gateway already charged at its own timeout if the API was waiting for the payer. It now treats the API's 408 in the same way.

An API that just closes, or answers 400, during a steady upload looks exactly like one that has crashed or has refused an honest request, and that stays credit. Its provider can set `upstream_timeout_s` below the API's deadline, so that the gateway's comes first.

The test is `test_a_payer_that_uploads_until_the_apis_deadline_has_paid` in `tests/attacks/gateway`.
