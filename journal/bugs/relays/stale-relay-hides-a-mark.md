# A relay with older marks hides the newer ones at its hub's replicas

State: open
Symptom: If a gateway sold while its relays were paused or cut off, stopped before it reached one again, and its machine or database then goes back to a recent moment, payers can spend that copy's credit again.
Found by: reading the fix for [a relay with no marks](empty-relay-hides-a-mark.md)

While its relay is away, a store leaves its [marks](../../decisions/marks.md) with a replica. A relay that comes back without a restart still has the earlier marks, and a start that finds one of its own at a relay asks no replica. A running store tells the relay within about 6 s of its return, so the store must have stopped before that.

Nothing in the relay's answer shows that it is stale, so the one cure is to ask every replica at each start. That has not been built. Each start would then wait for replicas whose port is closed to providers, and `a_gate_needs_no_connection_to_a_hub_for_payments_or_queries` requires that a gateway with relays makes no connection to a hub.

The harm has the bound of [a copy with no witness](../refunds/old-copy-with-no-witness.md). Restarting the relays before the store avoids it.

Test: `test_a_relay_that_has_older_marks_does_not_hide_those_of_its_replicas` is expected to fail.
