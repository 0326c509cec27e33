# A crash of the API looked like the end of its answer, because the gateway had told it to close

State: fixed
Found by: a tester of the gateway, by reading
Cost: A paid request with a body of up to 64 KiB waits for that body, for at most a second, before it is passed on.

Every request with a body went to the API with `Connection: close`, so that a body which the API leaves unread could not run as its next request. Some servers then send an answer of unknown length with no chunks. If one crashed partway, the payer got part of the answer as a whole one, and was charged.

The header is now sent only where it protects something. The gateway reads a short body first. If that has no `HTTP/`, and no method's name before a blank, no part of it is a request, and the header is left out. The connection is still not used again.

[Some requests are left](crash-without-framing.md).

The test is the first case of `test_a_crash_is_credit_at_a_server_that_drops_chunking_when_told_to_close` in `tests/attacks/gateway`. `test_smuggling.py` there guards against the opposite mistake.
