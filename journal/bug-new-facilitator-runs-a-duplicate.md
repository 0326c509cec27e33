# Behind a facilitator, a duplicate of a running call runs too

State: open
Symptom: Behind a facilitator, a request with the `Idempotency-Key` of a call that is still running runs too, and is **charged again.**
Found by: a lead of an independent check of the promises, and an independent test of the clients

Both requests get an answer, and each is charged once. So is a retry after the call has ended, since such a service keeps no answers.

**Cause.** A call in the flow `escrow` is stored as charged from its start. So the facilitator answers a later order with `meterline_closed`, and a wallet then makes a named call again.

**Not tried.** The facilitator could say `meterline_running` until the service confirms. The duplicate would then fail with no answer, and the next retry would pay again. A whole cure needs the service to keep its answers.

Test, expected to fail: `test_a_duplicate_of_a_call_that_runs_behind_a_facilitator_does_not_run`.
