# A stream that would have ended within its ceiling was cut short, and charged

State: fixed
Found by: an independent check of the promises
Cost: The last 120 tokens under a limit can each need a payment. A wallet that ignores a second `need` now gets `payment_timeout`, and not `payment_declined`.

An answer that cost 490,000 under a `per_call` of 500,000 ended with `over_ceiling` after 440 of its 480 tokens. Budgets and deposits lost their last tokens too.

**Cause.** A gateway asks for 120 tokens ahead, and a wallet pays all of a `need` or none.

**Fix.** A stream with no running counts was already asked again for its true price. One that has them is now asked, after a refusal, for just the output that is waiting.
Having each wallet pay as far as it may would have changed three wallets, and helped none of an earlier release.

Test: `test_a_stream_that_ends_just_within_its_limit_is_whole`.
