# A call under way when the proxy was killed was charged again at its retry

State: fixed
Found by: a review of the documents' limits
Cost: Format 3 of the proxy's folder. Each request is hashed, and each answer waits for one write to the log, with no sync.

The log had each call's limit and route, but not its id. So after a restart the proxy could neither fetch the stored answer nor list the call as unanswered.

The id is now synced before the first order leaves, with a keyed hash of the request. A retry takes over the call's id, its number and its hold on the key's budget.

The hard part is to tell a retry from a new request with the same bytes.

| Rule | Outcome |
|---|---|
| Only with `Idempotency-Key` | curl and the stock model clients send none. |
| Any request with the same bytes | `set 1` is cut off, `set 2` is answered, and a new `set 1` would be swallowed. |
| **The same bytes, unless the key has had an answer that does not commute with the call** | Chosen. The key then cannot tell it from a first try that failed and a second that ran. |

An independent test broke the first version. A client's count of its retries does not say which call it retries, so it now counts only for a model. An idempotency key crossed users, so the other headers count beside it. A retried write left an older read's answer in use, an answer at earlier prices passed for a false bill, and a call that SIGTERM cut off could not be retried.

An answer must never be given twice, so a call's end is written before its last bytes leave. To sync that would double the syncs. The hash has the boot id instead, so that after a loss of power only an idempotency key makes a retry.
A kill between that write and the socket is [the last bytes](bug-new-last-bytes-in-doubt.md) again, and an idempotency key closes it.

Tests: `test_retries_after_a_kill_neither_run_nor_pay_again`, `test_a_retry_after_a_kill_of_the_proxy_is_the_same_call`, `test_no_answer_is_given_twice_across_a_kill`, and the last cases of `books-cases.txt`.
