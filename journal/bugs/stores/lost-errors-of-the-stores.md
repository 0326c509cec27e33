# An adopted store sold on although it had failed to make its earlier copies old

State: fixed
Found by: a review of the two stores
Cost: One more sync at an adopted store's first payment.

An adopted store's first payment records on the machine that earlier copies are old. That write was tried once, was not synced, and its error was dropped. It is now synced before the payment buys anything, and a failure ends the store.

The same review found that PostgreSQL's clean-up logged a failure only at the debug level, and skipped all its later steps. It now warns, and goes on. That has no test of its own.

Test: `test_an_adopted_store_sells_nothing_if_it_cannot_record_that_earlier_copies_are_old`.
