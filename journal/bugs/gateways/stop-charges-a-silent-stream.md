# A gateway that was stopped charged a stream that had released nothing

State: fixed
Found by: a tester of the gateway
Cost: None.

A server with running counts had sent no event for over 30 s when its gateway was stopped. The payer had had no byte, and was charged 3,058.

The gateway treated its own cut as a hang-up. A payer that has the server stopped owes for its prompt, as far as the last cover reaches, and the long silence had raised that cover from 0. A stream that the gateway cuts off is now charged without being marked as stopped by its payer.

The test is the scenario `test_a_stream_that_has_released_nothing_is_free_if_its_gateway_is_stopped`.
