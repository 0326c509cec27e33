# With `upstream_drains_bodies`, a junk body still got much of an answer and its price back

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: An API that resets its connection in a crash, after a request with a body, now earns its price with this setting too.

Django under Gunicorn gave up to 2.85 MB of a 5 MB answer for nothing, to a `GET` with 300 KB of junk.

A server that closes with a body unread resets the connection. The gateway blamed the payer for a reset only if it had told the API to close, which it does not do with this setting. It now asks whether the request had a body.

The test is the second case of `test_a_body_that_a_sound_api_leaves_unread_does_not_make_its_answer_free` in `tests/attacks/gateway`.
