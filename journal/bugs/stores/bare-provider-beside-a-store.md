# A bare `Provider` sold beside a gateway, which could give credit for the same payment

State: fixed
Found by: a review of the documented limits
Cost: A program that uses `Provider::accept` after its provider has used a store must first run `forget-store`.

A store takes a rise in a pair's total that it cannot explain for a payment whose answer it lost. Only the documents told a program not to cause one.
`Provider::accept` now refuses, as `meterline pay --provider-key` does, if the ledger names a store when the provider is resumed or registered. It learns of a later store [only after its next voucher](bare-provider-beside-a-later-store.md), and `Provider::new` and `submit` ask the ledger nothing.

Test: `a_bare_provider_takes_nothing_once_a_store_is_named`.
