# A provider that was away for long cannot learn what the ledger did meanwhile

State: open
Symptom: If all instances are away for ten minutes, a busy ledger forgets a refund's outcome, and an operator's wrong word then pays it twice or never. The books can misdate that time's payouts, and miss its fees.
Found by: a review of the documented limits

A busy ledger keeps its blocks for ten minutes. A gateway never guesses a forgotten transfer's outcome, but `refunds --paid` and `--unpaid` take the operator's word.

| Option | Outcome |
|---|---|
| Judge by the refund key's balance | A top-up, or another refund, makes paid and unpaid look alike. |
| Pay through a key that is used once, and leave one unit on it | It is exact. It doubles each refund's fee, and on Solana adds the rent of an account. |
| A sequence number for each key on the ledger | The cure. It changes the ledger's rules and the Solana program, and is not built. |

The books have the same gap. A payout in a forgotten block counts on the day that it is noticed, and a top-up there hides as much in fees. So does a top-up of exactly the fees of the same ten seconds, since no block is then read.

Test, expected to fail: `a_sender_that_was_away_for_long_still_learns_whether_its_transfer_was_paid`.
