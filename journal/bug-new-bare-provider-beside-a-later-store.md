# A bare Rust provider can sell beside a store

State: open
Symptom: A Rust `Provider` that was made with `new`, or before its store was named, or that uses `submit`, still takes vouchers. The store can then give **the same payment again as credit.**
Found by: a review of the documented limits

A bare provider keeps no count, so a store takes its sale for a payment whose answer was lost. `accept` refuses only if the ledger named a store when the provider was resumed.
To ask the ledger for each voucher would stop all sales while that is away, and would still leave a race. It was not tried.

Test, expected to fail: `a_bare_provider_takes_nothing_after_a_store_is_named_later`.
