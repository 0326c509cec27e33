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

The harm is the credit of the accounts that the thief names. The provider can still pay them by `transfer`.

Test, expected to fail: `a_thief_of_the_hot_key_bars_no_refund_once_that_key_is_replaced`.
