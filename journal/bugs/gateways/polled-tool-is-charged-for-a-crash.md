# A polled tool is charged although its server then dies

State: fixed
Symptom: A paid MCP tool that has ended its stream for polling **stays charged** if its server then dies, or a cancellation stops it, before its response. A tool in `free_errors` is watched until its first message.
Found by: an independent test of the MCP clients
Cost: A polled tool holds its client's connection and a place at the gateway until its response, and a stopping gateway waits for it.

A tool closed its stream with no message, and its server was killed two seconds later. The client's resumption got "session not found", and the charge stayed.

**Cause.** When a stream that could be resumed ended, the gateway pinged the server once. If that found the session, the call counted as answered, and nothing took that back.

**Tried and undone.** The gateway polled every tool until its first message, as it does those in `free_errors`. The crash was then free, with the official Python server. But `test_a_tool_is_charged_only_if_its_payer_has_its_response` and `test_a_polled_tool_can_be_cancelled_at_any_gateway` failed. Whether that was the change or their stand-in server, which answers every poll with a result, was not settled. A crash after progress would also have stayed charged.

**Not tried.** The gateway could close such a call uncharged and charge it when the client fetches the response, as it does after a gateway's end. A payer could then spend that credit first, and have the work done unpaid.

**The fix.** The gateway polls every tool to its response, and the client sees one stream. The guess from a ping and the list of polled calls are gone. The earlier failure was the stand-in's: it answered every poll with a result, even for a session that it had lost.

The tests are `test_a_polled_tool_whose_server_then_loses_its_session_is_free` and, with the official Python server, `test_a_tool_that_the_official_server_has_its_client_poll_is_charged_at_its_response`.
