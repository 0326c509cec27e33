# A redirect takes the proxy's API key from some clients

State: open
Symptom: A provider's redirect **gives another site the proxy's API key,** if the client sends `Authorization` across origins, as Python's `urllib` does.
Found by: an independent test of [an earlier fix](bug-new-redirect-takes-the-api-key.md)

**Cause.** The proxy hides a redirect to another origin only if the key came in another header than `Authorization`.

**Likely fix.** Hide every such redirect, or have the proxy fetch its target without the key. The first would stop downloads that work today.

**Test.** `test_a_redirect_takes_no_key_from_a_client_that_keeps_authorization`.
