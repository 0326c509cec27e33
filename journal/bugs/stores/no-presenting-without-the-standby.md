# No instance presents while its database takes no commits

State: fixed
Symptom: While a database's only synchronous standby is down, or its primary is read-only, no instance presents receipts at a frozen hub, although they can be read. If that outlasts the window, **those receipts are lost.**
Found by: an independent test of the stores
Cost: One more connection for each instance. During such an outage instances take no turns, so several may pay for one presentation.

With a receipt in no root and the standby killed, the window closed and the payee had 250 of 500.

**Likely cause,** by reading. `Hubs::follow` looks no hub up until it has read the store's takings. That read shares a session, and its failures, with commits that hang, and each new connection of that session writes. Presenting itself only reads.

**Fix.** Receipts and proofs are read on a session that never writes. While the store is unavailable, the watcher lists the frozen hubs from the ledger and presents there, with the same code as always, so covered receipts are included.

Tests: `test_an_instance_presents_while_the_synchronous_standby_is_down` and `test_an_instance_presents_from_a_read_only_primary`.
