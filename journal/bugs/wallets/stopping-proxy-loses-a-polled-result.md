# A stopping proxy loses a polled tool's result

State: fixed
Symptom: If the proxy is stopped while a paid MCP tool runs, and the tool then ends its stream for polling, the client cannot resume it until a proxy runs again. A client that gives up **loses a result that stays charged.**
Found by: an independent test of the MCP clients
Cost: A proxy whose client may yet resume a tool takes its whole ten seconds to stop.

**Cause.** After SIGTERM the proxy finishes the requests under way, but takes no new one. A client resumes a stream, or replies to a tool's question, with a new request.

**How it ended.** A stopping proxy listens for as long as an MCP request lacks its response, within its ten seconds. It passes on replies, cancellations, listings and resumptions, and starts no call. See [the decision](../../decisions/lasting-budgets-and-keys.md).

Tests: `test_a_stopping_proxy_gives_a_polled_tools_response_to_its_client` and `test_a_stopping_proxy_passes_on_a_reply_to_a_tools_question_and_starts_no_call`.
