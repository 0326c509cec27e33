# A watcher or a gateway that is started while the ledger is away for over 30 s exits, and does not wait for it

State: open
Found by: the check of the promises

It exits with 1, and says that it cannot reach the ledger. Unless a supervisor or an operator starts it again, nobody claims or presents that store's receipts.

`claim --watch` and a gateway pass on the timeout of their first lookups. The cure is to repeat those until the ledger answers. No fix was built.

Test, expected to fail: the scenario `test_a_watcher_that_starts_while_the_ledger_is_away_waits_for_it`.
