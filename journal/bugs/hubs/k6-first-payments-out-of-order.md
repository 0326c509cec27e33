# A keeper that had just started reordered payments, and good vouchers were refused

State: fixed
Found by: a search of the project's own records
Cost: Each payment takes one more uncontended lock. `provider_load` now starts cold, so its published latencies do not include what it now measures in its first second.

Of 8,000 vouchers of one pair that were offered in order to a new keeper, 3,164 were refused as `Superseded`. The later totals covered those steps, so the payer paid for them.

Payments waited for the store's naming and for the hub's first count. They were woken in any order, and later ones that had no need to wait passed them. The benchmark had been changed to start warm, which hid this.

Payments that must wait now form a first-in, first-out line for their hub, and later ones join it until it is empty (`crates/keeper/src/line.rs`). The warm start is gone from `provider_load`.

Test: `a_keepers_first_payments_keep_their_order`.
