# A lost `tools/list` cost an MCP client its paid result

State: fixed
Found by: an independent test of the clients
Cost: None.

The official Python client lists the tools after its first result, and drops that result if the listing fails. No wallet repeated a free request. They now send a listing up to five times, since it has no effect.

The test is `test_a_lost_listing_is_repeated_and_no_other_free_request_is`.
