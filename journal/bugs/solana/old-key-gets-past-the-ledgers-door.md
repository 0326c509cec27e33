# The rules themselves do not bar a hot key that 0.2.0 replaced

State: open
Symptom: A hot key that 0.2.0 replaced can still be registered by a thief that carries its own Solana transaction, or whose transaction was queued before the replacement took effect. A gateway that still lists that key can then **sell for the thief,** if it runs 0.2.0, or if it has a new store and its mirror has lost the history.
Found by: the repair of [those keys](key-replaced-by-the-earlier-release.md)

Replicas and mirrors turn such a key away before they queue or carry its transaction. A rule cannot: the old program deleted the key's row, and a Solana program reads no history.

An action that bars a key afterwards would need that key's signature, or anyone could bar a stranger's. A provider that can give it and cares to can as well drop the key from its settings, which ends the risk.

`no_client_acts_with_a_replaced_key_that_was_registered_before_the_upgrade` shows what protects a provider otherwise: this release asks whose a key was first, and refuses it. That is no bound. Release 0.2.0 does not ask, and [a mirror without the history](feeds-are-lost-with-the-history.md) cannot tell, as `without_the_history_no_client_acts_for_the_thief_of_an_old_key` shows.

Test, expected to fail: `the_program_does_not_register_a_key_that_the_earlier_release_replaced`.
