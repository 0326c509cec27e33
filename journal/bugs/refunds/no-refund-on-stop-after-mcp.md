# After an MCP call, the proxy's `--refund-on-stop` asked for no refund

State: fixed
Found by: an independent test of the clients
Cost: None.

It exited with `invalid uri character`. The route was read back from the key of a remembered offer, which for MCP also has the method and the tool. The wallet now keeps the last paid method and path by themselves, as the SDKs do.

Test: `test_a_refund_is_asked_for_at_the_path_of_an_mcp_call`.
