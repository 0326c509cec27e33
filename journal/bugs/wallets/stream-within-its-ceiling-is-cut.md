# A stream that would have ended within its ceiling was cut short, and charged

State: fixed
Found by: an independent check of the promises
Cost: A `need` has one more field. A stream that does pass its limit is now cut at that limit, and so is charged for up to 120 tokens more, which it gets.

An answer that cost 490,000 under a `per_call` of 500,000 ended with `over_ceiling` after 440 of its 480 tokens. Budgets and deposits lost their last tokens too.

**Cause.** A gateway asks for 120 tokens ahead, and a wallet paid all of a `need` or none.

**Fix.** A `need` says in `least` what covers the output so far. A wallet that can reach that pays up to its ceiling, budget or deposit, and then declines. It takes both a gateway and a wallet of this release. Beside another open call, it still [waits too long](stream-near-its-budget-waits.md) before it pays that part.

**Tried and undone.** After a refusal the gateway asked again, for just the output that was waiting. But a client that declines once, as the protocol allows, got a second `need` in place of `payment_declined`.

**Rejected.** To pay a part of every `need`. Without running counts one can be far above the true price, and the wallet would turn its whole budget into credit at one provider.

Tests: `test_a_stream_that_ends_just_within_its_limit_is_whole`, `test_a_stream_that_ends_just_within_its_deposit_is_whole`, and three cases in `sdk/wallet-cases.txt`.
