# The TypeScript MCP clients waited a minute for a call that was lost

State: fixed
Found by: the README's list of open bugs with no test
Cost: None.

A gateway was killed during a tool's stream. The wallet learnt from the next one that the call had ended uncharged, and failed the stream. Both official TypeScript clients only report a broken stream to `onerror`, and leave the call to its timeout.

The wallet now puts a JSON-RPC error, `meterline_closed`, before that failure. It does not if an event has had an id. The client then resumes the stream, and the gateway gives it the response or that error.

That first fix left out the proxy, as an independent test of it found. The proxy now does the same, for a stream that is not compressed.

Tests: `an_error_comes_before_the_break_unless_the_client_can_resume`, and `test_a_client_is_told_that_its_call_was_lost_with_its_gateway`.
