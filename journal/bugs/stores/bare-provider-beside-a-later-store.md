# A Rust program can submit vouchers past its provider's store

State: limit
Symptom: If a program sells through `Provider::submit`, or a `Provider` from `new` or `sibling`, beside a gateway with the same key, the gateway can give **such a step again as credit,** once. No payer loses anything.
Found by: a review of the documented limits
Cost: A bare provider's first `accept` takes a block and a fee, and it then asks the ledger once a second while it sells. A store that follows it needs `forget-store`.

A bare provider keeps no count, so a store takes its sale for a payment whose answer was lost. `accept` refused only once it had learnt that the ledger named a store. It took its next second's vouchers, or all while it could not reach the ledger.

**Built.** The first `accept` takes the ledger's name for a store, with a reserved value, and sells nothing without it. The ledger gives that name to only one, so no store can start beside it. If an operator runs `forget-store` without stopping it, it goes on for as long as a forgotten store would: an hour at most. See [one door](../../decisions/one-door.md).

**What is left.** `new`, `sibling` and `submit` are what a server with its own count is built from, so they cannot refuse. `meterline pay --provider-key` looks at the ledger and then uses `submit`, so a store that is named between the two is in the same position.

**Why no store can tell.** It has sent a voucher, and got no answer. Later the pair's total has passed that voucher, and the hub has forgotten who raised it. In one history the store's attempt was accepted, and the payer is owed the step. In the other the program's was, and the payer has had its work. The store's files and all that the hub says are the same in both.
Only a hub that refused a voucher which does not name the ledger's store could prevent it, and the key's holder could name that too.

**The bound.** The payer gets the doubt. Credit comes only from totals that the pair has paid and the store has not taken, so each step is given again at most once.

Tests: `a_bare_provider_takes_nothing_after_a_store_is_named_later` and `no_store_sells_beside_a_bare_provider_until_that_is_forgotten` show the cure, and `a_step_that_submit_sells_beside_a_store_is_given_again_only_once` the bound.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
