# A stopping proxy loses a polled tool's result

State: open
Symptom: If the proxy is stopped while a paid MCP tool runs, and the tool then ends its stream for polling, the client cannot resume it until a proxy runs again. A client that gives up **loses a result that stays charged.**
Found by: an independent test of the MCP clients

**Cause.** After SIGTERM the proxy finishes the requests under way, but takes no new one. A client resumes a stream, or replies to a tool's question, with a new request.

**Not tried.** The proxy could serve those while it drains, as the gateway does. It would have to know which sessions have a call under way.

Test, expected to fail: `test_a_stopping_proxy_gives_a_polled_tools_response_to_its_client`.
