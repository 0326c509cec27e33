# A payer that asks for padding can get hidden reasoning nearly free

State: limit
Symptom: If a model server reports no `reasoning_tokens` and puts several tokens in an event, a payer that asks for padding and hangs up before it **gets most of the reasoning unpaid.**
Found by: an independent test of the gateway
Cost: If a server puts several tokens into an event of one short word, a payer that leaves after a slow start can pay for some of the unsent ones.

A payer read a reasoning model's short answer, and left before the padding that it had asked for. Twelve answers worth 24,240 cost 1,315. The gateway took a token off the report for each unsent byte, and the payer chooses those bytes.

| Rule for the unsent tokens | Outcome |
|---|---|
| One for each four bytes | Long words still cancel the reasoning. |
| One for each word, or their share of the server's time if that is more | No padding helps. But in an independent test, a payer that left a queued model after one token paid for 390, since a slow start counted as reasoning and its events held long texts. |
| The same, but an event that is not one word of up to 24 bytes counts by its bytes | Chosen. |

So it is fixed for a server that sends a token in each event, short of padding with very long tokens. Where events hold several, the same bytes, times and report can mean reasoning or a queue, and only the server's tokenizer could tell. The doubt goes to the payer, within [the bound on unpaid work](unpaid-work.md).

**The bound.** A stream that is left pledges a tenth of what it is spared. So in a day a signer gets work worth at most ten times its credit and charges, and its calls under way. `test_reasoning_that_padding_hides_is_worth_at_most_ten_times_what_was_paid_and_one_call` holds that.

The test of the rule is `test_padding_does_not_cancel_reasoning_that_the_server_does_not_count`.

A second reader tried the pledge's cap, top-ups from pledged credit, and a day across a pledge's end, and did not break the bound. It rests on two things. A pledge is at most the call's funds, so with `prepay_percent` below 10 the factor is 100 over that. And a store that is lost forgets what it still asked for.
