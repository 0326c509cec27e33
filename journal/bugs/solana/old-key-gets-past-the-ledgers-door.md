# The rules themselves do not bar a hot key that 0.2.0 replaced

State: limit
Symptom: A hot key that 0.2.0 replaced can still be registered by a thief that carries its own Solana transaction, or whose transaction was queued before the replacement took effect. No gateway of this release sells for that thief's payee.
Found by: the repair of [those keys](key-replaced-by-the-earlier-release.md)

Replicas and mirrors turn such a key away before they queue or carry its transaction. A rule cannot: the old program deleted the key's row, and a Solana program reads no history.

An action that bars a key afterwards would need that key's signature, or anyone could bar a stranger's. A provider that can give it and cares to can as well drop the key from its settings, which ends the risk.

**Why no rule can.** Take two histories. In one, 0.2.0 replaced a key. In the other, that key was never used. The program's accounts are the same in both, so it must answer a registration alike, and in the second it must accept.

**The bound.** The thief gets a provider's id, as any stranger can. Nothing of this release sells under it for the thief's payee. With the history, the client asks whose the key was first, and refuses it. [Without](mirror-vouches-for-an-old-key.md), it sells only if the ledger's payee is the one in its settings. A thief that registers the victim's own payee passes that check. The earnings then go to the victim, and the thief can do [what any thief of a hot key can](../../../docs/guarantees.md#who-is-trusted-for-what), such as refund its own purchases up to the ceiling, until the payee replaces the key. Release 0.2.0 asks neither question, and cannot open this release's stores.

`nothing_is_sold_with_an_old_key_that_its_thief_has_registered_through_any_mirror` shows the bound, on a model of Solana.

`no_client_resumes_with_an_old_key_that_its_thief_has_carried_to_the_program` shows the remainder.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
