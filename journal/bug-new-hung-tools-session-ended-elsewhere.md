# A hung tool is charged if its session is ended at another gateway

State: open
Symptom: With several gateways, a paid MCP call whose tool hangs is charged if its client ends the session at another gateway before `upstream_timeout_s`. A hostile payer can use a second gateway to have a tool run unpaid, without its result.
Found by: the review of a fix

[A stop waits for a sign of life](bug-new-hung-tool-is-charged.md) only at the instance that runs the call. Another one does not know of the call, and passes the end on at once. The tool may then have had its effect, so it is charged.

To make it free would let any payer have tools run for nothing. To delay every end by `upstream_timeout_s` would keep ended sessions alive for minutes. The cure is for each paid call to name its session in the store, so that any instance can hold the end back. That changes the call's row, and was not built.

The same lack lets a hostile payer have a tool's effect unpaid. It can push its own end of the session out of the 4,096 stops that the store remembers, or read a tool's question at another gateway and leave it unanswered.

Test, expected to fail: `test_a_hung_tool_whose_session_is_ended_at_another_gateway_is_free`.
