# An old copy of a store could still repeat a refund

State: fixed
Found by: the repair of the copy that refunded twice, and an independent test of it
Cost: A new action and table of the ledger, which keeps about 80 bytes for each signer that a provider has refunded. On Solana that is an account, for about $0.13. A refund is two blocks and two fees cheaper than with leaps.

[Leaps of the store's position](unnoticed-copy-refunds-twice.md) failed in three ways. A machine's snapshot refunded again once another store had been named in between: 398,000 came back for 200,250.
Two primaries both refunded if their leaps overlapped. And an idle old primary's leap condemned the promoted store, which had 100 newer sales.

**The cause.** The transfer and the evidence of it were separate transactions, and the evidence was one number for all signers, which the next store overwrote.

**The fix.** `Repay` pays and counts in one step. The ledger keeps totals for each provider and signer, and refuses a transfer that does not name their present sum. A copy that finds itself behind debits what the other has paid, and goes on. The leaps are gone.

| The count is for each | Outcome |
|---|---|
| Provider | A round's refunds would need an order, and a copy that is behind could not tell whose credit has gone. It could only stop. |
| Refund key | A new key would start at zero. |
| Account | It needs no new account on Solana. But credit is a signer's, so two copies could pay it to two of its accounts. |
| Signer | A new, empty store would take its predecessor's refunds out of new credit. |
| Signer and store's name | Built first, and broken by an independent test. A backup gets a new name, so `refunds --release` had to guess which other names' counts were its own. It held back too much in one case and too little in another, and an original that came back refunded again. A copy also booked two owners' refunds on one. |
| **Signer, the store's first name, and account** | Chosen. A restore records the names that it replaces, so all copies and backups share one count, and unrelated stores do not. |

The other copy may have refunded a payment that this one never saw. So the count also has the payer's totals as that copy knew them, and credit from later payments is never debited. As much of it as is in doubt is pledged.
A refund still records the plain position, so that older copies do not sell the credit. At first a refund of idle credit did not, lest an idle copy outdate the one in use, and a base backup then sold that credit. Now it does too, but first asks the hubs whether another copy has sold since.

What release 0.2.0 refunded is [counted after the upgrade](earlier-refunds-are-not-counted.md).

The first version saved the new transaction as it is. In a rolling upgrade, an instance of 0.2.0 would have taken that row for damage, and stopped the whole database. It is now saved in a form which that release reads and leaves alone.

Tests: `test_a_backup_refunds_whatever_an_unrelated_store_did_and_its_original_does_not_again`, `test_a_copy_from_before_a_refund_of_idle_credit_does_not_sell_it`,
`test_a_machines_snapshot_that_is_named_after_another_store_does_not_refund_again`, `test_two_primaries_refund_once_and_the_busier_goes_on`, `test_the_providers_word_releases_no_credit_that_was_refunded`,
`no_copy_of_a_store_repeats_a_refund_whichever_was_named_in_between` and `what_another_copy_has_refunded_is_debited_once_and_what_is_in_doubt_is_pledged`.
