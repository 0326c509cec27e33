# A call was charged after its retry had been told a charge of 0

State: fixed
Found by: an independent test of the gateway
Cost: What an instance that was cut off had released goes unpaid, if the call's payer has retried meanwhile.

One instance was cut off from the database in the middle of its answers. Another closed those calls, and told their retries that nothing was charged, so the proxy freed its key's budget. The first then came back, and its late checkpoints charged the share that had left. The key passed its budget.

A charge that a retry has been told is now final. A stream's later payment does not make it so, since the stream's own bill is still to come.

The test is `a_charge_that_a_retry_was_told_never_rises`.
