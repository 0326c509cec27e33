# A gateway could not start while the ledger was away

State: fixed
Found by: a search of the project's own records
Cost: a write to the store every five minutes. While the ledger is away, only the marks stop a store that was forgotten, or a machine that was restored, within the last hour

A gateway that restarted during an outage of the ledger sold nothing until that ended, although a running one sells for an hour. `accept` waited too. Each process learnt its provider, its store's name and its hubs from the ledger alone.

Now the store keeps that view, dated by when the ledger last named it. A start that gets no answer in 2 s uses up the rest of that same hour, so a successor's doubt about a forgotten store ends no later than before.

- **The ledger's position cannot be checked,** so a [witness](marks.md) must answer, which a usual start does not need. A later mark of another store or generation also makes it wait.
- **Each hub's record keeps its own age.** It can be many roots old, and every new receipt would otherwise seem dated too far ahead.
- **A database that turns out to be forgotten stops.** A running store names itself again, but this one may be a backup, and only an opening pledges a backup's credit.

A store's first payment at a hub still needs the ledger, and so does an outcome that only a root can tell.

Tests: `test_a_gateway_restarts_and_sells_while_the_ledger_is_away`, and the others in its file.
