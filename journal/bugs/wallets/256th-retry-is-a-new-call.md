# At the proxy, a named call's 256th retry was charged again

State: fixed
Found by: an independent test of the proxy
Cost: That key is refused for as long as the proxy remembers its call, which can be over an hour.

**Cause.** The books count a call's retries in one byte, from which each takes its values of `seq`. A call whose count was full was passed over, so the request became a new call.

**Fix.** The request is refused uncharged, as `idempotency_key_reused`. To count further would have changed the folder's format.

Test: `a_call_that_can_be_retried_no_more_is_not_made_again`.
