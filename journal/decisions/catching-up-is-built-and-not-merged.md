# Credit in the attempt id is built, and not merged

A provider that [loses its only disk](../bugs/refunds/lost-folder-loses-credit.md) loses its payers' credit. The cure puts a 20-bit figure of the signer's credit into each voucher's attempt id, which the hub already keeps. A store that is empty or behind reads it back from the pair's newest receipt.

[The patch](../trials/credit-in-the-attempt-id.patch) has the code, its tests, the documents, and an entry with the options and where the build left its model. It stayed out because its last form was never run, and it changes what every restore gives. The stored formats already have its fields, `Balance::unconfirmed`, `Pair::run` and `Pair::repaid_before`, so it needs no conversion.

## What ran, before the stores' anchors and the float's refunds were merged

| | Result |
|---|---|
| The rules of orders | All 82 passed. One plays every history of up to five payments, sales, refunds, restarts, losses, rollbacks and restores against both bounds. |
| The simulation's `orders` | 24 seeds passed. With one store, each outage began a new run, and any catching up would have failed the seed. |
| A lost folder, on real processes, going on in a file and in a database, and the wait for a root | Passed |
| 163 scenarios about stores, with those | 139 passed, 6 failed as marked, and 18 failed |

| Of the 18 | Cause | In the patch |
|---|---|---|
| 8 | They expect the old amounts. The call that the last voucher bought is now given again. | They expect one call more. |
| 4 | A database had lost a signer's row. The payer came back and caught up, or waited for a root to do so, and `repair-store` then gave the same credit again. | No catching up with a receipt that the store's own takings have. |
| 3 | A restored backup now keeps its pairs. Its credit had no date, so it seems to have been refunded as idle before the test asked. That cause was reasoned, not confirmed. | A restore dates the credit. One test is replaced. |
| 1 | A new test's second payer had no account. | Fixed |
| 1 | A retry met the new 409, which is not of this change. | Fixed outside it |
| 1 | A replaced gateway ended between an answer's head and its body, at a load of 500. | Not examined |

Since those fixes it has only passed `cargo check`.

## What is left

- Run all scenarios, the attacks on lost answers, and the promises with a lost folder. The last two were adjusted without a run. Tests that mute a hub after a restart will meet the new question to it.
- The promises bound what the provider gives again, but do not yet check that payers keep their credit.
- `refunds --release` frees caught-up credit. If the signer's other account was refunded after the last voucher, that may go back twice.
- An account that its payer has left gives its credit back only when an order names it.
- The id's hash has no key. A relay can forge a figure, and so can a payer that chooses a bare voucher's attempt id. That can raise its credit at a later store to what it has paid.
- No second reader has seen the bounds.
