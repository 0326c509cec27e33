# A paid tool that sent no progress could not be cancelled

State: fixed
Found by: an independent test of the gateway
Cost: A stopped tool can have its effect for a tenth of its price in pledges.

[To keep hung tools free](hung-tool-is-charged.md), a stop waited for the tool's next message. For most tools that is the response, so the stop did nothing, and its payer was charged for a result that it had given up.

No rule passes every stop on at once, keeps every hung tool free and charges every effect, since a hung tool and a slow one look alike once stopped. So the tool's silence decides:

| Silence | The stop | Why |
|---|---|---|
| Under 5 s | Passes at once, and is charged | That is a change of mind, and no timeout. |
| Up to 30 s | Waits for a message, or for the 30 s | To charge it would cost clients with short timeouts, and to free it would give away most tools' effects. |
| Longer | Passes at once, and a tenth is pledged | The official clients give up after a minute. |

A server that cannot be reached, or that breaks the connection, is never paid for a stopped call.

That table charged [a hung tool that was stopped at once](hung-tool-stopped-at-once.md), so its last row now holds for every stop.

The tests are `test_a_hung_call_that_is_cancelled_is_free` and `test_a_stop_at_any_gateway_reaches_a_tool_that_has_fallen_silent_and_is_free`.
