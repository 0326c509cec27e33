# A thief of a hot key can bar an account's refunds for good

State: open
Symptom: For one fee an account, a thief of a provider's hot key can have the ledger count refunds that were never paid. The store then takes that payer's credit for refunded, and **the account gets no later refund** from that provider, even after the key is replaced. The thief gains nothing.
Found by: a second reading of [the float](../../decisions/float.md)

A refund states `before`, which is all that its store knows to have gone back. The ledger checks only that this is not below its own count, because release 0.2.0 refunded by plain transfers that it never counted. So `Repay` with no amount and a huge `before` sets any count, and no ceiling applies.

That was so before the float. But the float starts an account's count from those of all stores, so a new store no longer escapes it.

| Option | Outcome |
|---|---|
| Refuse a `before` above the ledger's count | The refunds of 0.2.0 could then never be counted, and old blocks must replay as they ran. |
| Leave the stores' counts out of the float's | An account that a refund key has paid could get its payments back twice, and its store would still be misled. |
| Let the payee lower a count to what the float has paid | The likely cure, as a new action. The store must then give back what it debited. Not built. |

**The cure's design,** which is untried. No check of the ledger alone is enough, because the store believes the ledger's counts.

1. Keep what the ledger has *paid* apart from what a store has *claimed*. The float's count for an account then holds only amounts that really moved.
2. Once a provider has a float, a `before` above the ledger's count needs the payee's signature. Only the count of 0.2.0's transfers and a new store's first refund state one, so the first becomes a step of the upgrade, and the second takes the account's count as it is. Older blocks have no float, and replay as they ran.
3. A provider with no float yet is still exposed. So its payee can also reset an account's claimed counts, and the store takes a lower count back as pledged credit.

The harm is the credit of the accounts that the thief names. The provider can still pay them by `transfer`.

Test, expected to fail: `a_thief_of_the_hot_key_bars_no_refund_once_that_key_is_replaced`.
