# An MCP tool whose header had an underscore could not be called

State: fixed
Found by: an independent test with the official MCP server
Cost: None.

The gateway drops headers whose names have anything but letters, digits and hyphens, because servers can take those for others. MCP allows any token after `Mcp-Param-`, and its servers demand the header. No name with that prefix can pass for another header, so those now pass.

The test is `test_a_tools_own_header_may_have_any_name`.
