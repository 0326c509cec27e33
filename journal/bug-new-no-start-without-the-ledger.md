# A gateway cannot start while the ledger is away

State: open
Symptom: A gateway that restarts while the ledger is away sells nothing until it is back, although a running one sells for an hour. `accept` waits too.
Found by: a search of the project's own records

Each process learns its provider, its store's name and its hubs from the ledger when it starts.

The likeliest fix is to save that view in the store, and to start from it within the same hour. It has not been tried.

Test, expected to fail: `test_a_gateway_restarts_and_sells_while_the_ledger_is_away`.
