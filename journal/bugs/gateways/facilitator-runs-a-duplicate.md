# Behind a facilitator, a duplicate of a running call runs too

State: fixed
Symptom: Behind a facilitator, a request with the `Idempotency-Key` of a call that is still running runs too, and is **charged again.**
Found by: a lead of an independent check of the promises, and an independent test of the clients
Cost: A duplicate fails with 402, and gets no answer, since such a service keeps none.

Both requests get an answer, and each is charged once. So is a retry after the call has ended, since such a service keeps no answers.

**Cause.** A call in the flow `escrow` is stored as charged from its start. So the facilitator answers a later order with `meterline_closed`, and a wallet then makes a named call again.

**Tried and undone.** The facilitator said `meterline_running` until the service had confirmed, or its time was up. With an SDK the call then ran once. But the duplicate failed with a 502, so a client whose first try had timed out had paid for no answer, and by the code its next retry would pay again. The proxy still ran the call twice, since it makes a new call of one that has ended. A whole cure needs the service to keep its answers.

**How it ended.** No wallet makes a named call again while it stands charged, whether it runs or has ended. It fails with a status that clients do not retry. See [the decision](../../decisions/lasting-budgets-and-keys.md). A first try that had timed out has then paid for an answer that it did not get, which is the known limit on a call's last bytes.

Tests: `test_a_duplicate_of_a_call_that_runs_behind_a_facilitator_does_not_run`, `test_keys_charged_once.py`, and the line A16 of `tests/promises`.
