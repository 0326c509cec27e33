# A step that `pay --provider-key` had sold could become credit at a gateway too

State: fixed
Found by: a trial of the reviews' leads
Cost: One more lookup, and `pay --provider-key` no longer works for a provider that has a store.

The payer replayed such a voucher at a gateway, whose answer was lost at a freeze. It had then paid 500, and had work or credit for 750.

The command took the payment outside the count, so recovery saw a step that was paid and never taken.

It now refuses if the ledger names a store for the provider, before it sends anything.

Tests: `test_a_step_that_was_sold_beside_a_gateway_does_not_become_credit`, and a line in `crates/cli/tests/e2e/program.rs`.
