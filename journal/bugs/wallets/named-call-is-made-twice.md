# A call with an `Idempotency-Key` could be made twice, or never again

State: fixed
Found by: an independent test of the clients
Cost: A key that is over ten minutes old costs up to seven more requests. At the proxy, two requests with one key take turns, and a busy one holds up to a million calls.

| What happened | Cause | Now |
|---|---|---|
| An SDK's key that was ten minutes old named no call | No id that old can start, so the wallet took a random one. | A name has an id for each five minutes. Every wallet tries them oldest first, so it meets a used one before it starts another. |
| A new run got the stored failure for ever | Only the wallet's memory counted failures. | The gateway marks a stored answer, and the wallet passes over a stored failure. |
| Another wallet's answer at a higher price blocked the provider | Its bill was checked against older prices. | A stored answer's bill is held only to the ceiling. |
| A success at no cost ran again | An amount of 0 counted as a failure. | The status decides. |
| A retry that overtook its hang-up at the proxy paid again | A call that was still open was skipped. | The retry waits for it. |
| A model's call that had timed out ran again | The wallet's next order listed it as unanswered, which dropped its due answer. | Such a call is listed only after ten minutes, at a restart of the proxy, or at `close`. |
| A key that was nearly spent could not fetch its paid answer | The proxy held the first payment again. | The retry's limit is then what the call already holds. |
| A busy proxy forgot a key within a minute | It kept 16,384 calls. | It keeps them by age, with an index. |

The tests are in `tests/scenarios/test_named_calls.py`, and `a_busy_wallet_knows_each_named_call_for_as_long_as_a_gateway_keeps_its_answer`.
