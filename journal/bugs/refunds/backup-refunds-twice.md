# A store that was restored from a backup refunded the same credit again

State: fixed
Found by: the author of the refunds, who wrote it into their guide
Cost: A backup's credit is refunded only on the provider's word, and cannot be the first payment of a call that is partly prepaid.

A backup holds each signer's credit at one moment. The store went on to refund or sell some of it, and the restored copy paid that out as cash, unasked after a day.

| Option | Outcome |
|---|---|
| Ask the ledger what was refunded | It keeps balances, and outcomes for ten minutes. The refund key's balance gives only a sum, mixed with top-ups, and says nothing of credit that was sold. |
| Make a refund's transaction the same in both histories | It expires within minutes, and its amount differs if a call came between. |
| Refund no more than an account has paid since the backup | What it paid and spent between the backup and the loss would free the old credit. |
| No refunds after a restore, until the provider says so | It also holds up new credit, and needs a flag in both formats. |
| **Pledge the restored credit** | Chosen. Pledged credit already buys work and is never refunded. Charges use it up first, so a payer that goes on buying has refundable credit again. |

A transfer that was under way in the backup is sent again unchanged. If it has expired, the lost store may have replaced it, so its amount is pledged too.
A second reader found that a cancelled settlement, or a charge that was taken back, returned the credit unpledged. Both now pledge it again.
`refunds --release` is for a payer that is leaving, and that the provider knows to be owed.

The credit can still buy work twice, as with any backup: to drop it would take honest payers' money. A copy that is never noticed was [a bug of its own](unnoticed-copy-refunds-twice.md).
While all of a signer's credit is pledged, an answer that is lost and was not stored is charged, since that refund needs a tenth of itself to pledge.

Tests: `a_backups_credit_buys_work_and_is_cash_only_on_the_providers_word`, `a_backups_transfer_that_has_expired_is_not_made_again` and `test_a_restored_backup_does_not_refund_its_credit_a_second_time`.
