# A payer that asked for padding got hidden reasoning nearly free

State: fixed
Found by: an independent test of the gateway
Cost: At a server with neither running counts nor `reasoning_tokens`, which also puts several tokens in an event, a payer that leaves can be charged for unsent tokens. They are at most as many as the server writes in the time that it took to begin.

A payer read a reasoning model's short answer, and left before the padding that it had asked for. Twelve answers worth 24,240 cost 1,315. The gateway took a token off the report for each unsent byte, and the payer chooses those bytes.

| Rule for the unsent tokens | Outcome |
|---|---|
| One for each four bytes | Long words still cancel the reasoning. |
| One for each word or event | No padding helps. But an honest payer would pay for most of an unsent text in Chinese, where events hold several tokens. |
| Their share of the server's time | No padding helps, since each token takes its time. But a slow start counts as reasoning. |

The gateway now takes the larger of the last two. So the charge is exact where each event is one token. Time in which a slow reader held the server up does not count.

The test is `test_padding_does_not_cancel_reasoning_that_the_server_does_not_count`.
