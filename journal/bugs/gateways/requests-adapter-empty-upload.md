# The adapter for `requests` paid for an upload from a file or a generator, and sent no body

State: fixed
Found by: a tester of the clients
Cost: Such a body is read into memory first, as the other transports do.

The API got a head that announced a body, and no body, so the call hung. A paid answer also lost its cookies, and `response.raw.read()` raised.

The unpaid request that learns the price used the body up. The adapter now reads such a body into bytes before the first request. Its stand-in for urllib3's response has gained `read` and the headers from which `requests` takes cookies.

The test is `test_the_adapter_for_requests_pays_for_any_kind_of_body_and_gives_the_whole_answer` in `tests/attacks/gateway`.
