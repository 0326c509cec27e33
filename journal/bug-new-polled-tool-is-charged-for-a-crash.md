# A polled tool is charged although its server then dies

State: open
Symptom: A paid MCP tool that has ended its stream for polling **stays charged** if its server then dies, or a cancellation stops it, before its response. A tool in `free_errors` is watched until its first message.
Found by: an independent test of the MCP clients

A tool closed its stream with no message, and its server was killed two seconds later. The client's resumption got "session not found", and the charge stayed.

**Cause.** When a stream that can be resumed ends, the gateway pings the server once. If that finds the session, `ToolCall::cause` says `Answered`, and nothing takes that back.

**Not tried.** The gateway could close such a call uncharged and charge it when the client fetches the response, as it does after a gateway's end. A payer could then spend that credit first, and have the work done unpaid. Or it could go on polling until the response.

Test, expected to fail: `test_a_polled_tool_whose_server_then_loses_its_session_is_free`.
