# On Solana, a bidder can keep roots and exits out until a window ends

State: open
Symptom: On Solana, whoever keeps outbidding a mirror's fixed priority fee can delay its roots and exits past their deadlines.
Found by: a reading of the documents

**The cause.** Every late transaction bids `priority_lamports`, whatever it is and however late.

**No fix was tried.** A rising bid must be kept from strangers' exits that are bound to fail, or they would drain the mirror's wallet for one fee each.
