# A stranger could fill the gateway's memory by sending a prompt one byte at a time

State: fixed
Found by: the review of the gateway
Cost: None.

200 connections that each sent 1,000 bytes, one to a packet, took a gateway from 35 MiB to 2 GB.

The server kept every frame of a body, and each frame keeps its whole read buffer alive. The budget counted only the bytes in the frames. The facilitator used the same function.

Each frame is now copied into one buffer, and the budget counts that buffer's capacity.

The test is `test_a_body_that_comes_a_byte_at_a_time_does_not_fill_the_memory` in `tests/attacks/gateway`.
