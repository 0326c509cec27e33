# A payer could lose the server's report by making the last event longer than 4 MiB

State: fixed
Found by: the review of the gateway
Cost: None.

The last event of a Responses stream repeats the answer, which `top_logprobs` makes very long. The payer had all the text and was charged an estimate of 102, where the report came to 20,000.

The gateway gave a stream up at an event of over 4 MiB. If the stream has had text and has no running counts, it now reads on without keeping anything, picks the server's `usage` out as it passes, and charges that. The stream still ends with an error, since its last event cannot be passed on.

The tests are `test_a_payer_cannot_lose_the_report_by_making_the_last_event_long` in `tests/attacks/gateway`, and `only_the_servers_own_usage_is_found`.
