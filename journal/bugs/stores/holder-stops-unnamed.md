# A holder that sold after `forget-store` and was stopped within a minute stayed unnamed

State: fixed
Found by: the repair of `forget-store`
Cost: A holder that stops with receipts in no root asks the ledger once, and waits up to 2 s for the answer.

A running holder [looks for its name](forget-store-before-a-freeze.md) once a minute. With no name on the ledger, `exit` accepts an empty store and says that nothing is unpaid.

A holder that stops with open receipts now looks once more, and names its store again. For one that is killed within that minute, [the ledger remembers the name](holder-killed-unnamed.md).

Test: `a_holder_that_stops_with_open_receipts_does_not_stay_forgotten`.
