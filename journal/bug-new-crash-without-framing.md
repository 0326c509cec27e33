# If an API leaves out chunked encoding when told to close, its crash looks like the end of its answer

State: open
Found by: a tester of the gateway, by reading

A request with a body goes to the API with `Connection: close`. Some servers then send an answer of unknown length with no chunks, and end it by closing. If such a server crashes partway, the payer gets part of the answer as a whole one, and is charged. Model calls are not affected, and neither is a gateway with `upstream_drains_bodies = true`, which sends no such header.

**The answer cannot tell.** A server that crashes after some bytes, and one whose whole answer is those bytes, both send them and then close in good order. To give credit for both would make every such answer free, and to break both off would fail every sound one.

**The header cannot be left out for an unknown server.** It is all that keeps a server which answers without reading a body from running that body as its next request, unpaid. `tests/attacks/gateway/test_smuggling.py` shows such a server. The gateway must choose before it has an answer, and two servers that differ only in this can have answered all earlier requests alike. So only the provider knows, and the setting is how it says so.

The test is `test_a_crash_is_credit_at_a_server_that_drops_chunking_when_told_to_close` in `tests/attacks/gateway`. It fails at the defaults, and passes with the setting.
