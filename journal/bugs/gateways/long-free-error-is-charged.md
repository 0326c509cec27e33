# A long error of a `free_errors` tool was charged

State: fixed
Found by: an independent test with the official MCP server
Cost: Each byte of a tool's answer is scanned, and a first message of up to 32 MiB is read before the head leaves.

An error of 70,000 bytes cost 1,000, and so did a long refusal. The gateway parsed only the first 64 KiB, and charged whatever it had not read.

It now scans messages of any size as they pass, in constant memory. If the head had to leave first, it names the price, and the charge is still nothing.

The test is `test_a_tool_is_charged_only_if_its_payer_has_its_response`.
