# Past the retry horizon, a wallet told its owner `refused` of a voucher that was charged

State: fixed
Found by: the end-to-end check of the promises
Cost: A settlement's `extra` has one more field, `inconclusive`, which older clients ignore.

The hub accepted a voucher and its answer was lost. When the gateway's link sent it again, the hub had forgotten the attempt. The gateway knew that the outcome was unknown, and made the step credit, but it answered with a plain `meterline_superseded`. The wallet had sent the voucher only once, so it took that for a refusal.

That answer now has `"inconclusive": true`. Both wallets report such a payment as `unknown`, and sign again as before.

The test is `test_a_wallet_does_not_call_a_forgotten_attempt_refused` in `tests/scenarios/test_gateway.py`.
