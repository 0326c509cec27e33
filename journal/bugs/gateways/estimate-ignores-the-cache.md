# A stream that was cut off was charged ten times its whole price, if its prompt was cached

State: fixed
Found by: a tester of the clients
Cost: For a call that ends with no report, the provider earns only the cached price of its input.

A call with 400 KB of cached text cost 12,817. When the gateway was killed after half of its tokens, it cost 125,057.

The estimate priced an unreported prompt as fresh input. The fault is the provider's own, so it now takes the cached price if that is lower. Only a payer that has itself had the server stopped is still charged for fresh input.

`a_stream_that_fails_is_charged_its_last_report_or_an_estimate_of_what_was_released` expected fresh input, and now expects cached input.
