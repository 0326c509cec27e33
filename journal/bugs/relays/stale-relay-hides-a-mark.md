# A relay with older marks hides the newer ones at its hub's replicas

State: fixed
Symptom: If a gateway sold while its relays were paused or cut off, stopped before it reached one again, and its machine or database then goes back to a recent moment, payers can spend that copy's credit again.
Cost: A start reads each anchor through its hub's log, so a relay that cannot reach its hub gives no answer.
Found by: reading the fix for [a relay with no marks](empty-relay-hides-a-mark.md)

While its relay is away, a store leaves its [marks](../../decisions/marks.md) with a replica. A relay that comes back without a restart still has the earlier marks, and a start that finds one of its own at a relay asks no replica. A running store tells the relay within about 6 s of its return, so the store must have stopped before that.

Nothing in the relay's answer showed that it was stale, so the one cure within that design was to ask every replica at each start, which a gateway behind relays must not need.

**How it ended.** The marks are deleted. A hub keeps [an anchor](../../decisions/store-anchors.md) in its replicated state, and a relay only forwards, so it has nothing that can be stale.

Test: `test_a_relay_that_was_paused_hides_no_sale`.
