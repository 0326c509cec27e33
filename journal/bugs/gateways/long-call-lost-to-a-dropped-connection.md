# A dropped connection could cost a paid answer that its payer kept asking for

State: fixed
Found by: an independent test of the clients
Cost: A read of the store each minute, for a call whose connection is lost.

- The gateway left an answer a minute after the drop, and charged a tool for it. It now reads on while retries come, until twice `upstream_timeout_s` has passed. With no such bound, the retries of an endless feed never ended.
- A wallet's minute ran from a call's first loss, so it gave up at once at a later one. Each `meterline_running` now renews it.
- Python compared two copies of an answer as compressed bytes, which nginx cuts into other blocks each time. It now compares them decoded.

The tests are `test_an_answer_is_read_to_its_end_while_its_payer_keeps_asking`, `test_each_outage_of_a_long_call_has_its_own_minute` and `test_python_fetches_an_answer_again_although_its_copies_are_compressed_differently`.
