# A retired hub paged providers, and a database that was down paged nobody

State: fixed
Found by: an independent test of the operator's tools, with a real Prometheus
Cost: none

`HubBlocked` fired for every frozen hub throughout its window, even at a provider that had never used it. Now it leaves out a hub that has ended with nothing exposed.
No rule looked at the store, although nothing sells or is presented without it. `StoreDown` does.

Tests: three cases of `tests/alerts/run`.
