# Replayed payments could fill a service's queue of cancellations, so that a lost `success` stayed charged

State: fixed
Found by: a tester of the gateway's fixes, by reading
Cost: While 1,024 cancellations wait, each settlement takes one more request to the facilitator.

A replay's refusal [may hide a `success`](../gateways/l4-lost-success.md), so the wrapper cancels it. Anyone can send replays faster than its one sender works. Beyond 65,536 it dropped new cancellations, including those that a payer's credit depended on.

No cancellation is dropped now. When too many wait, a settlement must first send one of them, and is not made if that fails. So it takes one off the queue before it can add one.

The tests are in `sdk/python/tests/test_facilitator.py` and `sdk/typescript/test/facilitator.test.ts`.
