# A hot key that 0.2.0 had replaced could still sell for its thief

State: fixed
Found by: the repair of replaced hot keys
Cost: One more lookup at a provider's start. A provider that has itself reused another's old key must replace it.

The ledger bars only keys that the new action replaces. A thief could register an older one, and a gateway that still listed it then sold for the thief's payee.

The rule cannot bar those, since histories must replay as they ran and the Solana program has no record of them. But the feed has every key that a provider ever had. So the client asks whose a key was first, and neither registers it, nor makes it the hot key of any other provider, nor acts with it for one.

Replicas and mirrors also reject such a transaction before they log or carry it, which changes no replay. [Two ways lead past that](old-key-gets-past-the-ledgers-door.md).

Tests: `a_hot_key_that_it_replaced_never_sells_for_its_thief` and `a_mirror_does_not_register_a_key_that_the_earlier_release_replaced`.
