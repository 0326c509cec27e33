# A retried upload with an `Idempotency-Key` was charged each time

State: fixed
Found by: an independent test of the clients
Cost: The SDKs copy a named form once, to hash it.

HTTP clients draw a new multipart boundary for each request, and all three wallets hashed it with the body. They now leave it out of any body that begins and closes as a form does. The proxy then also leaves out `Content-Type` and `Content-Length`.

Test: `test_a_form_is_the_same_call_whatever_its_boundary`.
