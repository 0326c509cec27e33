# A key from a clock that was ahead named no call

State: fixed
Found by: an independent test of the clients
Cost: A call whose key is over a minute ahead of the provider's clock fails until it no longer is.

If an `Idempotency-Key` was made on a clock that was over a minute ahead of the SDK's, each retry was charged again.

**Cause.** No server starts an id that far ahead, so the SDKs took such a key for none, and said nothing.

**Fix.** The key names its call whatever its time, and the provider's clock decides. If only the SDK's clock is behind, the call works. Otherwise it fails uncharged as `meterline_expired`, with a message about the key's clock. The proxy reads no time from a key, and so never had this fault.

Tests: `test_a_key_from_a_clock_that_is_ahead_is_paid_for_at_most_once`, and "a key from a clock that is ahead names its call" in TypeScript.
