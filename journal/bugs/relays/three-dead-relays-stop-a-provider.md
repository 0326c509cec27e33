# Three dead relays stopped a provider, although others served

State: fixed
Found by: an independent test of relays
Cost: none.

The hub's own port was closed to providers. With three of five relays down, a gateway answered 503 until one came back.

**Cause.** A route held only the first three relays of its ranking, and relied on the hub's own port after those.

**The fix.** Whenever the third choice fails a provider, that place goes to the next of the others. That needs no ledger.
A first form waited until all three were unreachable. It missed relays that welcome a provider although they are cut off from the hub.

Test: `test_a_provider_whose_three_relays_are_dead_uses_a_fourth`.
