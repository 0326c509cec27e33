# One record of each move

A move was a withdrawal and a deposit, and the ledger kept only a mark in the old account's payouts. Commands took the newest account for its successor, gateways the richest, and wallets whatever a site said. Eight bugs came of those guesses, after five patches to the reckoning of which payout was a move's.

The ledger now keeps `Moves` for an account: the pending move, where its payout begins, the successor with the owner's signature, and the money that moves have brought. It is a new table with new actions, so old logs replay as they did.

| Option | Why not |
|---|---|
| Record the successor in `Redeposit` | Replicas hold checkpoints of different blocks, so old logs would give different states. It has no signature that a wallet can check, and comes too late for an interrupted move. |
| Have `Withdraw` and `Refund` pay straight into the new account | It changes two rules that every exit depends on. An owner with only its fee reserve could not pay for the new account. |
| Keep the steps in a file beside the key | Gateways and other machines cannot read it. |
| Let a withdrawal and a move share a payout | Only the hub knows how that divides, and it may be gone. That was the cause of the five patches. A move now waits for earlier withdrawals, and the ledger keeps later ones out. |
| Let the site name the owner's key | A site can name its own. |

None of these was built. The chosen design removed the division of payouts from the client, about 250 lines with its tests.
