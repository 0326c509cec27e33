# If a holder was killed within a minute of `forget-store`, `exit` said that nothing was unpaid

State: fixed
Found by: the repair of `forget-store`
Cost: Between `forget-store` and the naming of a new store, `exit`, `claim` and `statement` exit with 1 at a frozen hub, unless they are given the forgotten store.

A holder sold 90 after `forget-store`, and was killed before it [noticed](holder-stops-unnamed.md). Its hub was frozen. With no name on the ledger, `exit` opened an empty store and exited with 0, so nobody presented the receipt.

The ledger could not tell a provider that had never had a store from one that had forgotten it. It now keeps the last name. Until another store is named, the commands claim what they can, and then fail and say which store may have receipts.

A new holder [remembers the old name](sales-that-a-new-count-never-hears-of.md) too. If the old one does still run, it stops within a minute, and `exit --receipts` presents what it took.

Test: `no_other_store_vouches_for_a_holder_that_was_killed_just_after_forget_store`.
