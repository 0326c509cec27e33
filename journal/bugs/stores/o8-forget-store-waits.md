# `forget-store` waited up to an hour for a hub that the provider had never used

State: fixed
Found by: a trial of the operator's procedures
Cost: At a hub whose root takes over a minute, the new count may start too low, as it does at a hub that is down.

One hub served but had no money to post roots. `forget-store` was still waiting after 150 s, and did not say for which hub. The provider could sell nowhere meanwhile.

It waited for every live hub's next root, and gave up only on a hub that was down. The store may be lost, so it cannot tell which hubs were used.

It now waits for at most a minute, names the hubs that posted no root, and goes on if [the store has no open receipts there](forget-store-before-a-freeze.md).

Test: `test_forget_store_does_not_wait_for_a_hub_that_the_provider_never_used`.
