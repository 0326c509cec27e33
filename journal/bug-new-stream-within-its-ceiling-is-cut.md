# A stream that would have ended within its ceiling was cut short, and charged

State: open
Symptom: A stream that would end within 120 tokens of its ceiling or budget can be **cut short, and its part charged.**
Found by: an independent check of the promises

An answer that cost 490,000 under a `per_call` of 500,000 ended with `over_ceiling` after 440 of its 480 tokens. Budgets and deposits lost their last tokens too.

**Cause.** A gateway asks for 120 tokens ahead, and a wallet pays all of a `need` or none.

**Tried and undone.** After a refusal the gateway asked again, for just the output that was waiting. That cured it in all three wallets. But a client that declines once, as the protocol allows, got a second `need` in place of `payment_declined`. The other cure is for each wallet to pay as far as it may before it declines.

Test, expected to fail: `test_a_stream_that_ends_just_within_its_limit_is_whole`.
