# A stream that its hub's outage stopped was charged for its whole answer

State: fixed
Found by: a tester of the gateway
Cost: The provider writes off the part of such an answer that it did not release.

The server had no running counts, and the payer had paid ahead. Its hub was paused for 70 s, so the stream timed out. It had delivered text worth 320, and was charged 4,020.

A payer that stops paying is charged the server's last report. One that [was unable to pay](payment-turned-away.md) was excused only if it had no text at all. It is now charged for the input and the output that was released, unless it hung up. Without running counts, that output is its share of the reported tokens, by bytes of text.

The test is the scenario `test_a_stream_that_its_hubs_outage_stops_is_charged_for_what_it_released`.
