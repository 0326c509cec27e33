# A stream is cut short when its deposit is spent elsewhere

State: open
Symptom: If a payer's deposit runs out during a stream, as when it pays another provider meanwhile, the stream is cut short and its part is charged.
Found by: a search of the project's own records

A gateway keeps money only for the streams that it sees, and a hub reserves nothing. [The other cases](../../decisions/short-deposit.md#what-is-left) have the same cause.

Only money that the provider already has, or that the hub holds for it, is safe from the payer's other vouchers.

| Option | Outcome |
|---|---|
| Prepay the most that the stream can cost | It works, as `test_a_stream_that_is_prepaid_outlives_its_deposit` shows with `prepay_percent = 100`. As a default it would leave $0.97 at a provider for an answer of $0.007, and refuse every stream whose limit is above the deposit. |
| Prepay only once others are seen to spend | The other spending can begin after the stream has. |
| The wallet holds back its own plain calls elsewhere | It would cover one wallet only. With a default `max_tokens` on a small deposit, it would refuse every tool call beside a stream. |
| The hub reserves the sum | Not built. It adds a state to each pair, to the roots and to exits, and a provider that fails would lock the payer's money. |

The payer loses no money by it: `test_scarce_money.py` holds that such a stream is charged only for its text, and ends with an error.

Test, expected to fail: `test_a_stream_that_its_deposit_covered_is_not_cut_short`.
