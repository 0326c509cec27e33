# Beside another open call, a stream that fits its budget stalls

State: fixed
Symptom: A stream that would end within 120 tokens of its budget or deposit stalls for up to a minute while another call of its wallet is open. If the gateway's time to pay is shorter, it is **cut short, and its part charged.**
Found by: an independent test of [the fix for such streams](stream-within-its-ceiling-is-cut.md)
Cost: One more refused order for each other call that ends while the stream waits.

A stream of 480 tokens, with money for 490, took 62 s in place of 3. With `payment_timeout_s = 30` it was cut after 403. It was so before that fix too.

**Cause.** A call that lacks funds waits for the wallet's other calls, which may free some. It pays a part of a `need` only after that wait.

**How it ended.** Each wallet pays the part first, then waits for the rest, and only then declines. The proxy does so at an API key's budget too. See [the decision](../../decisions/lasting-budgets-and-keys.md).

Tests: `test_a_stream_pays_what_is_left_without_waiting_for_another_call`, three cases in `sdk/wallet-cases.txt`, and `test_a_stream_that_just_fits_its_budget_is_whole_beside_a_call_that_hangs`.
