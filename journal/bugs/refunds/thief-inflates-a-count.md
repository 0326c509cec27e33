# A thief of a hot key could bar an account's refunds for good

State: fixed
Found by: a second reading of [the float](../../decisions/float.md)
Cost: One fee at a gateway's first start. A store with uncounted refunds that starts after another needs one command of the payee.

A refund states `before`, which is all that its store knows to have gone back. The ledger checked only that this is not below its own count, because release 0.2.0 refunded by plain transfers that it never counted. So `Repay` with no amount and a huge `before` set any count, for one fee. The store then took that payer's credit for refunded, even after the key was replaced. A thief could also fill a signer's 256 counts with stores that it made up, which no entry had said.

| Option | Outcome |
|---|---|
| Refuse a `before` above the ledger's count | The refunds of 0.2.0 could then never be counted, and old blocks must replay as they ran. |
| Refuse it once there is a float, unless the payee sends it | The first design. But the upgrade funds the float before any gateway starts, so every provider of 0.2.0 would have had to bring its cold key to its store. |
| Count the unpaid rise against the daily ceiling | A thief would still destroy $100 of credit a day, and no alert would fire. |
| Ignore the unpaid rise | The store's count and the ledger's would differ, and a copy could repeat a refund within the difference. |
| Let the payee lower a count | The store would have to give back what it had debited, and could not tell which of its debits were true. |
| **The gateway locks the counts once it has nothing left to count** | Chosen. `LockCounts` is new, so old blocks replay as before. A count then rises only by a payment. Only the payee unlocks. |

A store that has never refunded locks at its start, in the block that names it. Any other first has its earlier refunds counted. If its counts are locked before that, it signs no refund for those accounts, and names the payee's command.

**A full table.** At first a locked table that was full dropped its oldest count of another store. A second reader saw that this is the true store's, if that has refunded before, so a backup could then repeat the refund. To drop the least would not do either, since a thief can repay its own account any amount. So a locked table forgets nothing. A thief that fills one, by 256 real payments, holds up that signer's refunds from a store that has no count yet, until the payee unlocks. The least count that accounts share then makes room.

**What a thief can still do** is to make true refunds of one unit, each of which uses a fee's worth of that payer's credit. From the float that is within the ceiling, and stops the gateway's sales. From its own money it costs the thief as much. A count that was inflated before the lock stays.

The settlement model has no `before`, so it does not have the lock either. The Solana program is compared with the mock on random locks.

Tests: `a_thief_of_the_hot_key_bars_no_refund_once_that_key_is_replaced`, which now begins with the lock that a gateway makes, `a_thief_of_the_hot_key_has_no_refund_counted_that_was_never_paid`, which shows on real processes that it does, `stores_that_a_thief_makes_up_drop_no_true_count_and_the_payee_can_make_room`, and `the_payee_lets_earlier_refunds_be_counted_after_all`.
