# A fee for each open pair

## The problem

The hot key kept 50 fees for presenting, [however many pairs had unrooted receipts](../bugs/stores/kept-fees-present-few-pairs.md). Reading the ledger's limits showed it: 64 rows in a transaction, and on Solana as few as one.

## How many to keep

| Option | Outcome |
|---|---|
| A larger constant | It is wrong again for a larger provider, and blocks a small one's claims. |
| Pairs divided by the rows in a transaction | That depends on the ledger and on the depth of the proofs, which grows. And a receipt that had to be reserved takes a fee of its own to settle. |
| Take the fee from the payout | [The ledger would work unpaid](../bugs/stores/receipts-that-nobody-presents.md). |
| **One for each pair, and at least 50** | It holds on both ledgers. A thousand open pairs tie up 1.00, which is where `FeeMoneyLow` pages already. |

A new pair does not need the 50, so a key with a few fees still sells to a few payers. At first it needed only its own fee. A review showed that the watcher spends one on the freeze, so one fee and one pair presented nothing, and that the float's target takes another. So two more are kept.

## How to count

A count in each commit would be exact. But the stores keep no row for "open", which ends when a root is read, so every root would have to rewrite pairs. Instead each process keeps the set of pairs that have paid it, which can only be too large. It replaces that set by the store's open receipts at its first payment, when the set fills the fees or has doubled, and before each claim. On a database it also does so about every ten seconds while new pairs come, for the other instances' pairs. That work takes at most a fiftieth of the time.

A pair enters the set with its receipt, and not with its voucher, or forged vouchers could hold all the fees. At first that let payments that arrived together pass the limit by their number. So a first payment now holds a fee while its voucher is at the hub. An order does so only once its key has been checked. A bare voucher cannot be checked, and holds one for a round trip. A hold of 30 s would have needed no guard, but refused vouchers could then have kept new pairs out.

While the ledger is away its last balance counts. A process that had none yet used to sell on, lest an outage of the ledger became one of sales. But no process sells before the ledger has named its store, so it now reads the balance then.

## Presenting without commits

Making the guards independent of the store's count would have touched every decision that they take. A second loop runs only while the store is unavailable, needs only the ledger and reads, and calls the same code to present.
