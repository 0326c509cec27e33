# A streamed body that fails behind FastAPI's middleware is charged

State: open
Symptom: Behind the x402 middleware for FastAPI, a `StreamingResponse` that fails is **charged,** and its payer gets status 200 with what came before the failure.
Found by: an independent test of [an earlier fix](bug-new-service-fails-after-its-settlement.md)

The official middleware sees such a body end as if it were whole, and settles as after a success. The exception is raised only once the answer has left. No hook of a scheme or a facilitator client is told of it, so our plug-in cannot tell the two apart.
A fix needs a middleware of our own around the service. The gateway does notice such a break.

Test, expected to fail: `test_a_call_whose_body_fails_behind_a_facilitator_is_not_charged`.
