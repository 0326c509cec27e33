# A gateway cannot start while the ledger is away

State: open
Symptom: A gateway that restarts while the ledger is away sells nothing until it is back, although a running one sells for an hour. `accept` waits too.
Found by: a search of the project's own records

Each process learns its provider, its store's name and its hubs from the ledger when it starts.

**Tried, and undone.** The store saved that view, and a start could use up the rest of its hour if a [witness](../../decisions/marks.md) answered and knew of no successor. That [let a replaced store sell](../stores/replaced-store-starts-without-the-ledger.md), which can cost money, where this bug costs only time.

| Option | Why not |
|---|---|
| A successor leaves a mark when it is named | Witnesses can be away, and can lose their marks. |
| Ask a hub for the name | A hub can lag behind the ledger, and is the party that the cap guards against. |
| A successor waits out the hour | It is exact, but every lost store would then cost an hour of sales. |

Tests, expected to fail: `test_a_gateway_restarts_and_sells_while_the_ledger_is_away`, `test_accept_takes_a_voucher_once_while_the_ledger_is_away`, and the line `B9 G7` of the check of the promises.
