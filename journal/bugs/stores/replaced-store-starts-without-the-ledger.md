# While the ledger was away, a store that it no longer named could start and sell

State: fixed
Found by: a review of the promises
Cost: No gateway and no `accept` starts while the ledger is away.

A start used the store's saved view of the ledger for up to an hour, unless a mark showed a successor. One that had sold nothing had left no mark. Two stores then took payments, with no common cap, and each could give the same credit.

The saved view is removed, and every start asks the ledger again.

Test: `test_a_store_that_the_ledger_no_longer_names_takes_nothing_while_that_is_away`.
