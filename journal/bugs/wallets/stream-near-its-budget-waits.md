# Beside another open call, a stream that fits its budget stalls

State: open
Symptom: A stream that would end within 120 tokens of its budget or deposit stalls for up to a minute while another call of its wallet is open. If the gateway's time to pay is shorter, it is **cut short, and its part charged.**
Found by: an independent test of [the fix for such streams](stream-within-its-ceiling-is-cut.md)

A stream of 480 tokens, with money for 490, took 62 s in place of 3. With `payment_timeout_s = 30` it was cut after 403. It was so before that fix too.

**Cause.** A call that lacks funds waits for the wallet's other calls, which may free some. It pays a part of a `need` only after that wait.

**Not tried.** To pay the part and decline at once would cut streams that the other calls would have funded. Each wallet would have to pay the part first, then wait for the rest, and only then decline.

Test, expected to fail: `test_a_stream_pays_what_is_left_without_waiting_for_another_call`.
