# Python paid, and then raised on a header that was not ASCII

State: fixed
Found by: an independent test of the clients
Cost: None.

An answer with `filename="résumé.pdf"` was charged, and the adapter for `requests` then failed to encode it. httpx takes only ASCII as text, and we copied headers as text. Streams and MCP calls did the same. Headers are now copied as bytes, and as Latin-1 to and from `requests`.

Tests: `test_headers_that_are_not_ascii_pass_through_requests_unchanged`, and `test_streams_that_are_never_closed_leave_their_credit_to_the_next`, whose streams have such a header.
