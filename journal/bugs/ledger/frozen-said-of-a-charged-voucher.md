# Behind a middleware, a payer was told `meterline_frozen` of a voucher that was charged

State: fixed
Found by: the check of the promises
Cost: The x402 binding has one more error code, `meterline_inconclusive`.

A facilitator answered `settlement_pending`, the middleware asked again by itself, and the answer was `meterline_frozen`. The payer had sent its voucher once and was told that it was refused, but the frozen root paid it.

The till gave a plain refusal for an attempt that had been sent before the freeze. It now answers `meterline_inconclusive`, which both wallets report as unknown.

The test is line B4 of `tests/promises/run --only freeze_unanswered`, and both wallets' tests that a refusal says nothing of a copy that was pending.
