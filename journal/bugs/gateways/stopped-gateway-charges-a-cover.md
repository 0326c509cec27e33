# A stream that its gateway's stop cut off was charged for far more than it had released

State: fixed
Found by: a tester of the gateway
Cost: None.

The server had no running counts, and the stream was waiting for a paused hub when the gateway was stopped. It had released one token, and was charged 2,402.

Once the server's report had come, the stream's checkpoints charged the most that the released events could have cost by their time. They now charge the released share of the report, as [a stream that an outage stops](stream-stopped-by-an-outage.md) is charged. A stream that reaches its bill is charged as before.

The test is the scenario `test_a_stream_that_its_gateways_stop_cuts_off_is_charged_for_what_it_released`.
