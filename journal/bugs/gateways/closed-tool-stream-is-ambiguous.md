# A gateway cannot tell why a tool's stream was closed

State: fixed
Symptom: A paid tool runs on for a minute after a client cancels it by closing its stream.
Found by: an independent test of the clients
Cost: One more request for each MCP call that its caller closes before the response.

A client of the 2026 protocol cancels by closing its stream, an older one resumes after a break, and a wallet fetches the stored answer. The gateway sees the same closed connection each time, and reads on for the third, since to stop there would [lose a paid answer](long-call-lost-to-a-dropped-connection.md).

**How it ended.** A wallet whose caller closes or cancels a call lists it as unanswered at once, and the gateway then cancels the tool. See [the decision](../../decisions/lasting-budgets-and-keys.md).

This entry had a second symptom, which is [still open](../wallets/question-after-a-break-is-not-seen.md).

Tests: `test_a_tool_stops_soon_after_its_client_has_closed_its_stream`, and `test_a_tool_whose_caller_closes_its_stream_is_stopped_and_free` for each wallet.
