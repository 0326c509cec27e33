# A call under way when the proxy was killed was charged again at its retry

State: fixed
Found by: a review of the documents' limits
Cost: Format 3 of the proxy's folder. Each request with a key is hashed, and each answer waits for one write to the log, with no sync.

The log had each call's limit and route, but not its id. So after a restart the proxy could neither fetch the stored answer nor list the call as unanswered.

The id is now synced before the first order leaves, with a keyed hash of the request. A retry takes over the call's id, its number and its hold on the key's budget.

A retry is a request with the same `Idempotency-Key` and the same other headers, since the key alone crossed users. Its bill is held only to the call's limit, since an answer at earlier prices passed for a false bill.
We also tried to recognise [a retry with no key](../gateways/unnamed-retry-is-a-new-call.md), and took that out.

Tests: `test_retries_after_a_kill_neither_run_nor_pay_again`, `test_a_retry_after_a_kill_of_the_proxy_is_the_same_call`, `test_no_answer_is_given_twice_across_a_kill`, and the last cases of `books-cases.txt`.
