# A client that gave up on a hung or unreachable tool was charged

State: fixed
Found by: a search of the project's own records, and an independent test of the gateway
Cost: With PostgreSQL, the end of a session costs a write, and gets 503 while the database is away.

The official clients cancel a call after a minute, and the gateway waits five. It charged every cancelled call, since the tool might have had its effect. That included a call whose server it had never reached.
With PostgreSQL it also took a server's 404 for a session that the payer had ended elsewhere, although a restarted server says the same. And a cancellation worked only at the instance that ran the call.

To make a cancelled call free would give away every tool that ignores its cancellation, and a threshold of silence would give away the slow ones. So the gateway keeps the evidence: a stop [may wait](silent-tool-cannot-be-cancelled.md) for the tool's next message. A response or progress is then charged, and silence is free. Comments in the stream do not count, since servers write those for hung tools too. A silence after a question to the client, in either of its streams, pledges a tenth.

Instances now save a digest of each stop that they pass on, and ask the store in place of guessing from a 404. [An end of a session at another instance](hung-tools-session-ended-elsewhere.md) is held back too.

[No stop waits any more.](hung-tool-stopped-at-once.md)

The tests are `test_a_payer_that_gives_up_on_a_hung_tool_pays_nothing` and `test_a_stopped_tool_is_charged_if_it_works_on_and_else_pledged_and_a_lost_session_is_free`.
