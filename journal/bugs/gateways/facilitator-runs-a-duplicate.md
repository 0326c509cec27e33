# Behind a facilitator, a duplicate of a running call runs too

State: open
Symptom: Behind a facilitator, a request with the `Idempotency-Key` of a call that is still running runs too, and is **charged again.**
Found by: a lead of an independent check of the promises, and an independent test of the clients

Both requests get an answer, and each is charged once. So is a retry after the call has ended, since such a service keeps no answers.

**Cause.** A call in the flow `escrow` is stored as charged from its start. So the facilitator answers a later order with `meterline_closed`, and a wallet then makes a named call again.

**Tried and undone.** The facilitator said `meterline_running` until the service had confirmed, or its time was up. With an SDK the call then ran once. But the duplicate failed with a 502, so a client whose first try had timed out had paid for no answer, and by the code its next retry would pay again. The proxy still ran the call twice, since it makes a new call of one that has ended. A whole cure needs the service to keep its answers.

Test, expected to fail: `test_a_duplicate_of_a_call_that_runs_behind_a_facilitator_does_not_run`.
