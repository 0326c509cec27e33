# A bare Rust provider can sell beside a store

State: open
Symptom: If a store is named while a bare Rust `Provider` runs, that takes its next second's vouchers, or all while it cannot reach the ledger. One that was made with `new` or `sibling`, or that uses `submit`, never stops. The store can then give **the same payment again as credit.**
Found by: a review of the documented limits
Cost: A provider that is calling `accept` asks the ledger once a second.

A bare provider keeps no count, so a store takes its sale for a payment whose answer was lost. `accept` refused only if the ledger named a store when the provider was resumed.

**Built.** Each `accept` starts a look-up unless one has just been made, and later calls use its answer. A program that was left running beside a new gateway now stops by itself.

| Option for the rest | Why not |
|---|---|
| Wait for the look-up | All sales would stop while the ledger is away, and a store could still be named just after it. |
| Look up while idle too | 40,000 idle providers would ask 40,000 times a second, and the same race would be left. |
| Have the hub refuse a voucher that does not name the ledger's store | That closes it, but changes the public protocol, and every older gateway would be refused. |

`new`, `sibling` and `submit` are what a server with its own count is built from, so they cannot refuse.

Tests: `a_running_bare_provider_stops_once_it_learns_of_a_store`, and `a_bare_provider_takes_nothing_after_a_store_is_named_later`, which is expected to fail.
