# No instance presents while its database takes no commits

State: open
Symptom: While a database's only synchronous standby is down, or its primary is read-only, no instance presents receipts at a frozen hub, although they can be read. If that outlasts the window, **those receipts are lost.**
Found by: an independent test of the stores

With a receipt in no root and the standby killed, the window closed and the payee had 250 of 500.

**Likely cause,** by reading. `Hubs::follow` looks no hub up until it has read the store's takings. That read shares a session, and its failures, with commits that hang, and each new connection of that session writes. Presenting itself only reads.

**Not tried.** The watcher could go on with the last takings, and read receipts through a session that never commits. Until then, bring the standby back or empty `synchronous_standby_names` within the window.

Test, expected to fail: `test_an_instance_presents_while_the_synchronous_standby_is_down`.
