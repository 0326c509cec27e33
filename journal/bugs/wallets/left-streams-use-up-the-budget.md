# Streams that were aborted or left unread used up a wallet's budget

State: fixed
Found by: an independent test of the clients
Cost: A call beside an unread stream asks before it pays, which is one more request.

Twenty streams, each aborted before its first read, signed away a budget of 1.50 for 0.01 of work. TypeScript saw an abort only during a read. So each call stayed open, and the next guess paid on top of its limit, which the server had long made credit. Streams that were never closed did the same, in both SDKs.

A call now ends when its signal aborts or its stream is collected. Collection can come late or never, so the SDKs also make no guess beside a stream that may have been left. The server then says what is needed.
In Python the collector only queues the call for the next one to end, since it can interrupt a thread that is walking the open calls.

Tests: `test_streams_that_are_never_closed_leave_their_credit_to_the_next`, and its twins in `fetch.test.ts`.
