# A tool that ended its stream for polling could not be cancelled, and its free error was charged

State: fixed
Found by: an independent test of the gateway
Cost: A polled tool in `free_errors` keeps its client's request open, and must speak within `upstream_timeout_s`.

The gateway took the end of the stream for the end of the call. It charged the price, and forgot the alias that a cancellation needs.

It now keeps the alias for ten minutes. While the response may still be a free error, it also polls the server itself, so the usual rules decide. To charge first and refund on sight of the error would have let a payer resume any stream from after its progress, and get that refund.

The tests are `test_a_polled_tool_can_be_cancelled_at_any_gateway` and `test_a_polled_tools_error_is_free_under_free_errors`.
