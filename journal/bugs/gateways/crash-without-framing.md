# If an API leaves out chunked encoding when told to close, its crash can look like the end of its answer

State: fixed
Found by: a tester of the gateway, by reading
Cost: An API that sends neither a length nor chunks works unpaid, and its payers get 502, until it sends one or its route has `allow_unframed`.

This is what [a fix](told-to-close-for-every-body.md) has left. A paid request still goes to the API with `Connection: close` if its body is over 64 KiB, is still arriving, or has text that could be a request line. So does any body on a free route. Some servers then send an answer of unknown length with no chunks, and end it by closing. If such a server crashes partway, the payer got part of the answer as a whole one, and was charged. Model calls are not affected, and neither is a gateway with `upstream_drains_bodies = true`, which sends no such header.

**The answer cannot tell.** A server that crashes after some bytes, and one whose whole answer is those bytes, both send them and then close in good order. To give credit for both would make every such answer free, and to break both off would fail every sound one. We built a check that JSON ends with its brackets closed, and [undid it](unbalanced-json-is-free.md), since a payer could then have sound answers for nothing.

**The header cannot be left out for these bodies.** We ran `tests/attacks/gateway/test_smuggling.py` with no header. Python's own server then ran the request that was hidden in the body, unpaid, which any stranger could repeat at will. The gateway must choose before it has an answer, and two servers that differ only in this can have answered all earlier requests alike. So only the provider knows, and the setting is how it says so. A larger limit than 64 KiB would only move the boundary.

**Nor can the body be disguised.** Chunks that split each method's name and each `HTTP/` would leave no request line on the wire. But many APIs read only a body that has a length. We sent such chunks to Python's WSGI server, whose application then got an empty body and answered 200. That would be a wrong answer from a sound API.

**So the gateway now demands framing.** It knows from an answer's head that its end could not be told. It then passes none of it on: the payer gets 502 and its credit, and the log names the two cures. Since nothing is released, no payer can have an answer for nothing this way, though one can make such a server work unpaid. A redirect, and an answer that cannot have a body, are still sold. A route with `allow_unframed = true` behaves as before. We did not choose to pass the body on and break it off at its end, which would give it away. Our own example API sent no length, so this will meet others who use Python's `http.server`.

**Short JSON is an exception,** which we added so that the earlier release's example runs unchanged. The undone check had passed a body on and then judged it. This one reads up to 64 KiB first, and sells only one whole object or array, with which no longer JSON text can begin. Anything else is refused as before, with nothing released.

The last case of `test_a_crash_is_credit_at_a_server_that_drops_chunking_when_told_to_close` in `tests/attacks/gateway` showed it. It still demands that nothing is charged, and now expects a 502 in place of a broken connection. `test_an_answer_that_could_have_been_cut_short_is_sold_only_where_the_provider_allows_it` in `tests/interop` covers the setting.
