# A handler that failed in a way that its middleware missed was charged

State: open
Symptom: Behind FastAPI, a `StreamingResponse` that fails is **charged** and passes for whole if another `@app.middleware` is inside the payment's. Behind Express, a handler that fails after its payer has left is charged if it never ends its response.
Found by: independent tests of [an earlier fix](bug-new-service-fails-after-its-settlement.md)
Cost: The plug-ins rely on details of Starlette and of the middleware for Express, which the tests pin.

The official middlewares took four failures for work:

- **FastAPI: a `StreamingResponse` raises.** Starlette ends its body as if it were whole, and no hook is told. A middleware of our own would have needed a change to each service. The plug-in instead reads the error from Starlette's frame, cancels the charge, and has the part withheld.
- **FastAPI: a deadline cancels the request.** Nothing is reported, so the plug-in cancels a charge that its request's task has left open.
- **Express: `writeHead(503)`.** The middleware holds that call back, and sees the status 200. The plug-in now sets `statusCode` with it.
- **Express: a `pipeline` fails.** Nothing ends the response. The plug-in now stops renewing its time, also after the response's timeout, so its payer can take the charge back. We first ended it as a 500. An independent test showed that a wallet then ran the handler 49 times, and that a handler's own late answer crashed the service.

The tests are `test_a_call_whose_body_fails_behind_a_facilitator_is_not_charged`, `test_a_handler_that_a_deadline_cancels_is_not_charged` and `test_a_failure_that_express_keeps_from_its_middleware_is_not_charged`.

An inner middleware ends the body first, and raises only after the answer has left. By then the charge is confirmed, so only a middleware of our own could tell. `test_a_body_that_fails_behind_an_inner_middleware_is_not_charged` is expected to fail.
