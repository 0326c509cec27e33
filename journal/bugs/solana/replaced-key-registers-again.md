# A replaced hot key could register as a new provider

State: fixed
Found by: an independent test of the operator's tools
Cost: The ledger keeps a row for each replaced key.

The holder of a replaced key registered it with its own payee. A gateway that still listed the key then sold as that provider. The ledger had simply freed the key.

It now bars the key from registering and from becoming another provider's. Its own payee can take it back.

Changing the rule of action 7 would not do: a mirror replays Solana's history from the transactions' bytes, so it would bar keys that the program had freed, and diverge. So the new rule is action 28, and action 7 keeps its rule as `SwapProviderKey`. Keys that were replaced before stay free.

Tests: `a_replaced_hot_key_never_becomes_another_providers` and `a_mirror_goes_on_from_the_folder_or_the_history_of_an_earlier_release`.
