# A named call that once failed could be paid twice

State: fixed
Found by: an independent test of [a fix](../wallets/named-call-is-made-twice.md)
Cost: The row of a failure that was tried again is kept for 45 minutes, not ten. A payer can have any of its ended calls kept so, but not their answers.

A wallet finds the id that succeeded by passing over the stored failures before it. Ten minutes after the first of those the store forgot it. Its id then looked unused and expired, so a new run went on to a later span, and paid again.

An order for a later id now lists the one before it as `unanswered`. The store keeps a listed row of the order's own millisecond until no wallet would try that id. No message has a new field.
Such a row outlasts its answer, and is then told as `meterline_closed`. Wallets gave up after five of those, and now pass any number, as they do stored failures.

| Not chosen | Why |
|---|---|
| Try a few later ids of each expired span | It still pays twice after more failures than that, and multiplies the 30 requests that an old key costs. |
| Let a failed call run again under its id | The rules do not know a failure from a free success, and a late copy of an order could run it again. |

Test: `test_a_success_is_found_although_the_failure_before_it_is_forgotten`. It had a mock server that always forgot. It now has a real gateway whose store's clock moves, both SDKs, and up to six failures.
