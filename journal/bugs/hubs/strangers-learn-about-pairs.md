# Strangers can learn something of a pair

State: limit
Symptom: Anyone can confirm a guess at the customers of a provider that has very few, and can get the proof of a reserved pair, which shows its neighbours' sums. A refund of credit names its pair.
Found by: a reading of the documents

**The cause.** A provider's leaf is public, and is an unsalted hash of its pairs. A reserved pair's proof must reach the ledger before its payer can be refunded, and each step of a proof carries a sum. Accounts' leaves are public too, so what is left of a deposit is no secret.

| Option | Outcome |
|---|---|
| Salt each provider's tree | Tried as a model, with the hashes left out altogether. The sums still name the customer: a provider that has earned 10 is matched with the account that has spent 10. From one root to the next, that works for any quiet provider. |
| Also serve an account's leaf only to its owner | Its neighbour's proof carries its sum, and accounts can be bought. Nobody else could then refund it, so a hub could not be wound up. |
| Serve a reserved pair's proof only to its two parties | A provider could then keep a wind-up from ever refunding an absent payer. The ledger shows the reserved total anyway, and on Solana the proof that settles it. |
| Hide the sums, with commitments and range proofs | The cure. It replaces the trees that hubs, validators and the ledger check, and live hubs' roots could not be converted. Not built. |

So the sums that let anyone check a hub and get everybody out are what leaks. A stranger gets no proof of a pair that its provider has not reserved, and where several payers share providers, one root's sums do not say who paid whom. Two roots between which only one pair paid do name it.

**Why no fix is possible.** A provider's only customer is named by the ledger alone: its deposit, less its withdrawal, equals the provider's claim. Those are transfers of a public token, so no change to roots or proofs hides them.

**The promise was wrong, and is corrected.** It said that a stranger cannot read a pair. It now says what holds, which is also **the bound:** no hub tells a stranger a pair's total, and no validator gives one the proof of a pair that was not reserved. A provider publishes a pair itself when it presents a receipt or refunds credit. On Solana that shows the proof too.

Tests: `no_pairs_proof_is_given_to_anyone_but_its_provider_until_it_is_reserved`, `a_stranger_cannot_read_a_pair_or_a_balance_or_pass_as_its_party`, `a_reservation_shows_strangers_no_other_pairs_proof`, and `the_sums_name_an_only_customer_and_not_who_of_several_paid_whom`.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
