# An old copy sold spent credit, because a new or restarted relay hid its replicas' marks

State: fixed
Found by: an independent test of the operator's tools
Cost: If none of a hub's relays has a mark of the store, a start also greets that hub's replicas. It waits for silent ones for up to 2 s if the store has been paid there, and otherwise 250 ms.

A store leaves its [marks](../../decisions/marks.md) with the replicas while a hub has no relay, or its relay is away. A start asked a replica only in place of a relay that failed. So after `fleet set-relays`, or once a dead relay was back, the relay's empty answer was final, and a base backup sold its credit again.

**The fix.** A start or a command also asks all of a hub's replicas, unless one of its relays has a mark of this store. They are asked while slow relays are still awaited, so a silent hub costs 2.25 s as before. A replica that refuses or stays silent fails nothing.

Asking them always was not done. A provider with relays is meant to need no connection to a hub, whose port may be closed to it. That leaves [a relay with older marks](stale-relay-hides-a-mark.md).

Test: `test_a_relay_that_has_restarted_hides_no_sale`.
