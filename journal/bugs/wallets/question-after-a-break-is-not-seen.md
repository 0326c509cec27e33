# After a dropped connection, a tool's question reaches no client

State: open
Symptom: If the connection drops during a paid MCP tool, the wallet waits for the stored answer. A question that the tool then asks its client gets no reply, so the call fails.
Found by: an independent test of the clients

It was a part of [the tool that ran on after its caller had left](../gateways/closed-tool-stream-is-ambiguous.md). A wallet hides a break from its client and fetches the answer again, which the gateway gives only once the tool has ended.

**Not tried.** The wallets could show the break of a resumable stream, so that the client resumes it. The gateway would then have to leave its own stream, since the official Python server serves only one.

To show the break would also make the wallet list the call as unanswered, which stops the tool, and a tool that works on is then charged. So that alone would pass the test, and cost payers money. The sound cure is for the retry to take over the live answer, whose start the gateway has kept. That needs a way for a retry to reach the instance that runs its call.

Test, expected to fail: `test_a_client_whose_connection_drops_sees_a_later_question_or_the_break`.
