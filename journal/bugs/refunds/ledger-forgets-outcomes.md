# A provider that was away for long could not learn whether a refund was paid

State: fixed
Found by: a review of the documented limits
Cost: None beyond the ledger's count of refunds. A transfer that release 0.2.0 began still needs the operator's word.

A busy ledger keeps its blocks for ten minutes. After that, `refunds --paid` and `--unpaid` took the operator's word, and a wrong one paid twice or never.

| Option | Outcome |
|---|---|
| Judge by the refund key's balance | A top-up, or another refund, makes paid and unpaid look alike. |
| Pay through a key that is used once, and leave one unit on it | It is exact. It doubles each refund's fee, and on Solana adds the rent of an account each time. |
| **Read [the ledger's count](old-copy-refunds-after-two-faults.md)** | Chosen. The transfer was paid if the count has passed it. |

[The books](../ledger/books-miss-forgotten-blocks.md) have a like gap.

Tests: `forgotten_refunds_are_paid_once_and_a_stuck_one_holds_up_no_other` and `a_sender_that_was_away_for_long_still_learns_whether_its_transfer_was_paid`.
