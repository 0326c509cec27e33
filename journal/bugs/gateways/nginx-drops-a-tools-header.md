# The shipped nginx file dropped a tool's header with an underscore

State: fixed
Found by: an independent test of the clients
Cost: none

A tool with `"x-mcp-header": "tenant_id"` failed every call behind nginx, uncharged, although the gateway passes such a header on. nginx drops those by default. The file now sets `underscores_in_headers`.

Test: `test_a_header_with_an_underscore_reaches_the_gateway`.
