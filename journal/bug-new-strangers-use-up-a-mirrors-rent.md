# Strangers can use up what a mirror spends on rent, for less in fees

State: open
Symptom: On Solana, one sender can use up a mirror's hourly allowance of new accounts, and a payer and a provider can lock its SOL in reservations.
Found by: [a review of the Solana program](solana-review.md)

**The cause.** The carrier pays the rent, and the sender only a flat fee. Whoever carries its own registration also gets that fee back.

**No fix was tried.** The sender should pay the rent. Mirrors replay history by today's rules, so each action whose price changes needs a new number.
