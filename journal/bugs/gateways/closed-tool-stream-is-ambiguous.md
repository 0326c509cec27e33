# A gateway cannot tell why a tool's stream was closed

State: fixed
Symptom: A paid tool runs on for a minute after a client cancels it by closing its stream. After a dropped connection the wallet waits for the stored answer, so a tool that then asks its client a question gets no reply.
Found by: an independent test of the clients
Cost: One more request for each MCP call that its caller closes before the response.

A client of the 2026 protocol cancels by closing its stream, an older one resumes after a break, and a wallet fetches the stored answer. The gateway sees the same closed connection each time, and reads on for the third, since to stop there would [lose a paid answer](long-call-lost-to-a-dropped-connection.md).

**How it ended.** A wallet whose caller closes or cancels a call lists it as unanswered at once, and the gateway then cancels the tool. See [the decision](../../decisions/lasting-budgets-and-keys.md).

The wallets still hide the break of a connection, and wait for the stored answer. So a question that a tool asks after such a break still gets no reply. To show the break, the gateway would have to leave its own stream, since the official Python server serves only one. That was not built.

Tests: `test_a_tool_stops_soon_after_its_client_has_closed_its_stream`, and `test_a_tool_whose_caller_closes_its_stream_is_stopped_and_free` for each wallet.
