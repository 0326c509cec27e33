# If an API leaves out chunked encoding when told to close, its crash can look like the end of its answer

State: open
Found by: a tester of the gateway, by reading

This is what [a fix](bug-new-told-to-close-for-every-body.md) has left. A paid request still goes to the API with `Connection: close` if its body is over 64 KiB, is still arriving, or has text that could be a request line. So does any body on a free route. Some servers then send an answer of unknown length with no chunks, and end it by closing. If such a server crashes partway, the payer gets part of the answer as a whole one, and is charged. Model calls are not affected, and neither is a gateway with `upstream_drains_bodies = true`, which sends no such header.

**The answer cannot tell.** A server that crashes after some bytes, and one whose whole answer is those bytes, both send them and then close in good order. To give credit for both would make every such answer free, and to break both off would fail every sound one. We built a check that JSON ends with its brackets closed, and [undid it](bug-new-unbalanced-json-is-free.md), since a payer could then have sound answers for nothing.

**The header cannot be left out for these bodies.** We ran `tests/attacks/gateway/test_smuggling.py` with no header. Python's own server then ran the request that was hidden in the body, unpaid, which any stranger could repeat at will. The gateway must choose before it has an answer, and two servers that differ only in this can have answered all earlier requests alike. So only the provider knows, and the setting is how it says so. A larger limit than 64 KiB would only move the boundary.

**Nor can the body be disguised.** Chunks that split each method's name and each `HTTP/` would leave no request line on the wire. But many APIs read only a body that has a length. We sent such chunks to Python's WSGI server, whose application then got an empty body and answered 200. That would be a wrong answer from a sound API.

The last case of `test_a_crash_is_credit_at_a_server_that_drops_chunking_when_told_to_close` in `tests/attacks/gateway` shows it.
