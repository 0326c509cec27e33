# A restored or replaced machine renewed the proxy's budgets

State: fixed
Found by: a review of the documents' limits
Cost: Proxies that share an account need different paths for new folders. Their vouchers are signed with `ed25519-dalek`.

The records that show an old or emptied folder were on the proxy's own machine, and were lost with it.

The provider shows the pair's newest voucher in every reply, so it is a witness elsewhere. But a total above the folder's may be another wallet's.

| Option | Outcome |
|---|---|
| Count all that the pair has paid | Wallets that share an account would use up each other's budgets, and a folder with a new name would start spent. |
| The provider keeps a note for each budget | A new field in orders and a new format for both stores. |
| **The voucher's signature shows who made it** | Chosen. It needs nothing of the provider. |

Ed25519 derives a signature's nonce from a secret prefix and the message. The proxy hashes its folder's mark into that prefix, and recognises its own voucher by signing it again. The mark comes from the folder's first path, so an empty folder there has it too.
Every total is synced before it is signed, so such a voucher above the folder's total proves a loss. The proxy then stops, since it cannot know which keys spent the difference.

[What is left](budget-is-renewed-with-its-records.md) has no witness.

Tests: `test_a_machine_that_has_forgotten_its_payments_renews_no_budget` and `test_proxies_that_share_an_account_have_a_budget_each`.
