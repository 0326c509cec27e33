# A handler that failed in a way that its middleware missed was charged

State: fixed
Found by: independent tests of [an earlier fix](service-fails-after-its-settlement.md)
Cost: The plug-ins rely on details of Starlette, of AnyIO and of the middleware for Express, which the tests pin.

The official middlewares took four failures for work:

- **FastAPI: a `StreamingResponse` raises.** Starlette ends its body as if it were whole, and no hook is told. A middleware of our own would have needed a change to each service. The plug-in instead reads the error from Starlette's frame, cancels the charge, and has the part withheld.
- **FastAPI: a deadline cancels the request.** Nothing is reported, so the plug-in cancels a charge that its request's task has left open.
- **Express: `writeHead(503)`.** The middleware holds that call back, and sees the status 200. The plug-in now sets `statusCode` with it.
- **Express: a `pipeline` fails.** Nothing ends the response. The plug-in now stops renewing its time, also after the response's timeout, so its payer can take the charge back. We first ended it as a 500. An independent test showed that a wallet then ran the handler 49 times, and that a handler's own late answer crashed the service.

The tests are `test_a_call_whose_body_fails_behind_a_facilitator_is_not_charged`, `test_a_handler_that_a_deadline_cancels_is_not_charged` and `test_a_failure_that_express_keeps_from_its_middleware_is_not_charged`.

Two more were fixed later:

- **FastAPI: another middleware is inside the payment's.** It ends the body first, and raises only after the answer has left. The plug-in now follows each middleware's task group to the frames of those inside it. An error that one of them has replaced with an answer does not count.
- **Express: a handler fails after its payer has left, and never ends its response.** The plug-in confirmed every call that its middleware had forgotten. No answer leaves without a confirmation, so it now leaves such a call to its payer. It does so at once if the response is destroyed or its pipe is cut. A handler that just returns looks like one that is still at work until its request is garbage-collected, and its payer must wait for that. To stop at every hang-up would give away the effects of slow handlers.

Their tests are `test_a_body_that_fails_behind_an_inner_middleware_is_not_charged` and `test_a_handler_that_fails_after_its_payer_has_left_is_not_charged`.
