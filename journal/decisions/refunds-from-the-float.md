# Refunds from the float: the provider's side

## The problem

A claim paid the payers' credit to the cold payee, so [by default nothing could refund it](../bugs/refunds/no-refund-key.md). The ledger now keeps a float for each provider. That leaves the provider to decide when to set its target, how to get money into it in time, and how to notice a thief. [The first design](refunds.md) still explains requests, debits and the ledger's counts.

Unless a test is named, the figures here are worked out from the default terms, and were not measured.

## When the target is set

| Option | Outcome |
|---|---|
| Always the highest, lowered for a moment to pay the payee | Safe against any claim. But each payout takes three transactions, and a provider whose gateway has stopped is paid nothing until it acts. |
| Before each claim, and only then | Anyone may claim. A stranger, `hub wind-up` or `claim` with no store would send an hour's new credit to the payee. |
| At each change of the credit | A fee in each block, which is 43.20 a day. |
| **Before each claim and each presentation, and in between when the credit has grown by a quarter and by 0.10** | Growth from nothing to 1,000.00 takes under 50 fees, by a unit test. A stranger's claim takes at most a fifth of the credit or 0.10, and a minute's growth. |

The first plan was to set the target and then claim. That leaves a block in which a payment can be taken and rooted, and its credit goes to the payee. So a claim now fetches its proofs first, and reads the credit after that.

A tolerance of a few fees in both directions was wrong too: credit of three fees could then never go back. It applies only to a target that is too high. Only the store that the ledger names lowers a target, since what that releases is gone. Credit that is spent with no new payment brings no claim, so the target is also looked at once in each claim's interval.

## A refund before the claim

By default a gateway claims once an hour, so fresh credit is not in the float yet. A refund that finds the float short has the gateway claim at once. That costs the provider two fees at the bidding of a payer who pays one, so there is one such claim a minute, after a burst of 16. That is at most 2.90 a day.

Each part of a refund costs its payer a fee. So a refund is split only if it exceeds the whole ceiling, or if a claim has just brought nothing and the float holds 0.10. Smaller refunds go first.

## Noticing a thief

The ledger tells all that the float has ever refunded. The question is what to compare that with.

| Option | Outcome |
|---|---|
| Read every block for our refunds | A gateway that was away misses what the ledger has forgotten. |
| A record of the transactions that we signed | It is not written in the debit's commit. Two instances that both finish a transfer count it twice, and each such error is room for a thief. |
| The signers' rows of what has gone back | Those take in what the ledger says that other copies have paid. A thief would refund itself, ask the gateway for a refund, and so have the theft accepted. |
| **The refunds in the store's books** | They are written with the debit, and hold only credit that was really debited. The store keeps a baseline, and reads at most its last days, only when the float's figure has risen. |

A second copy of the store has the hot key, and nothing else that a thief lacks. So its refunds stop sales too, unless this copy has debited the same credit. `refunds --vouch` is the way on. `test_two_primaries_refund_once_and_the_busier_goes_on` needs that step now, when the busier copy had sold some of the credit.

The gateway stays up, since it must still present and claim. A new store, a new hot key or a lost baseline starts afresh, and takes the transfers under way as paid.

## The upgrade

A gateway could have emptied the key in `refund_key_file` by itself. But the documents let that be any key, and the quickstart's had other uses. So the setting is refused, with the command that moves the balance. A transfer that the old key has signed stays in its row, and is sent as before. It is paid, fails for want of money or expires, and only in the last two cases is the refund made again.

## What the tests found

| Test | What was wrong |
|---|---|
| `test_a_refund_waits_behind_a_reserved_receipt` | The target was set only with more than the 50 kept fees, and not before a reservation was settled. So that credit went to the payee. Before presenting or settling it now needs only a fee beyond the open pairs'. |
| `test_a_refund_needs_no_validator_of_a_hub_that_has_paid_out` | A hub with no open receipt was looked at once an hour, whatever the window. Its proofs were then never saved. The watcher now lists the hubs at least three times in a window. |
| `test_each_client_gets_its_credit_back_once_through_kills_and_an_outage` | The books lacked two fees. They count from a store's first reading, and a gateway now spends one at its start. So that reading comes before the start ends. |
| `credit_stays_spendable_while_the_hot_key_lacks_only_the_rent` | Spare money was rounded down to whole fees, so a top-up of just the rent changed nothing. |

One case was [cured later](../bugs/refunds/presented-before-a-float.md).
