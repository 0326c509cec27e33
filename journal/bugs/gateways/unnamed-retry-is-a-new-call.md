# A retry that does not name its call is charged again

State: limit
Symptom: A call under way when the paying proxy or an SDK's program is killed may be charged. A retry is **charged again** unless it has the same `Idempotency-Key`.
Found by: a review of the documents' limits

A retry and a new request can have the same bytes, and to take the second for the first gives a wrong answer.

We built a guess: the same bytes were a retry, unless their API key had since had an answer that does not commute with the call. A model client's count of its tries overrode that.
An independent test made it swallow a write, and answer a read with the value from before an acknowledged write. Each patch left another order of calls, and writers elsewhere cannot be seen at all. A wrong answer is worse than a second charge, so the guess is gone.

A read whose lost answer nobody fetches is now [taken back](../../decisions/pledges-end.md) when its row expires, but for what had left: `a_read_costs_the_most_that_any_request_got_and_nothing_if_its_gateway_died`.

Any key now names a call, in all three wallets: see [the decision](../../decisions/lasting-budgets-and-keys.md). A write with no key is what is left. Its retry and a second wanted write are the same requests at the same times, so neither a wallet nor a gateway can drop one without dropping the other. Each run is charged once: `test_a_write_that_is_retried_with_no_key_is_charged_once_for_each_run` holds that.

The loss is one price for each call under way. `test_ten_kills_under_load_do_not_add_to_any_budget` holds that bound.

With keys, `test_retries_after_a_kill_neither_run_nor_pay_again` shows that nothing is lost.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
