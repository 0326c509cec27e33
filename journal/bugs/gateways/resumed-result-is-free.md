# After a gateway's restart, a tool's result could be fetched for nothing

State: fixed
Found by: an independent test of the gateway
Cost: A paid call's `id` at the server has about 170 characters.

A call that its gateway's end cut off was closed at no charge. The server went on, and the official clients fetched its result by resuming the stream, which is free.

To save the price as a checkpoint would have charged a payer whose server died with the gateway. So the call's alias now names the call, with a keyed digest, and the instance that sees it in a resumed stream makes the charge. If the payer has spent that credit meanwhile, [the response is withheld](retry-frees-a-resumed-result.md).

A call whose server was only out of reach for a moment is now left open to that charge too.

Two more cases came to light with it. A server that was too busy to answer the gateway's `ping` counted as dead, so its results were free. After an orderly end of the stream, a silence now counts as work. And a stopping gateway turned away the request that fetched a result which it had charged. It now serves that and replies to running tools, and listens for up to `drain_s` while a tool runs or after such a charge.

The tests are `test_a_tool_is_charged_only_if_its_payer_has_its_response`, `test_a_stopping_gateway_polls_a_tool_to_its_response`, `test_a_call_that_outlives_its_gateway_is_charged_once_its_response_is_fetched`, and `test_a_client_finds_its_paid_calls_result_in_a_resumed_stream` with the official server and clients.
