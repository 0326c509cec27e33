# Strangers can learn something of a pair

State: open
Symptom: Anyone can confirm a guess at the customers of a provider that has very few, and can get the proof of a reserved pair, which shows its neighbours' sums.
Found by: a reading of the documents

**The cause.** A provider's leaf is public, and is an unsalted hash of its pairs. A reserved pair's proof must reach the ledger before its payer can be refunded, and each step of a proof carries a sum. Accounts' leaves are public too, so what is left of a deposit is no secret.

**No fix was tried.** A salt would stop the guessing, but changes every root, the validators' stored leaves and the proofs that the ledger and the Solana program check. It would not hide the sums in a proof.
