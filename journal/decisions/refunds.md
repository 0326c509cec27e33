# Refunds of unused credit

## The problem

Fifty parallel model calls prepaid 4.82 for 0.33 of work. The other 4.49 was credit, which its payer could never withdraw.
The options below were weighed on paper. Only the chosen ones were built.

## How the money moves

| Option | Outcome |
|---|---|
| Lower the pair's total, by a voucher that both sign | It needs no float and refills the deposit. But every rule of the hubs, validators and ledger relies on totals that only rise. |
| A claim that pays a part to the payer | A new action of the ledger, and the hot key could then give earnings away. |
| A transfer from the hot key, by default | An upgrade would drain the money for fees, and claims would stop. |
| **A transfer from a key of its own** | Chosen. A provider must turn it on, and keep it funded. |

## When the credit is debited

The written design debited it with the request, and paid once roots allowed. With an empty refund key, an idle day would then turn every payer's spendable credit into a claim that is never paid.
So a request only notes an amount and the pairs' totals. The debit is in the commit that saves the signed transfer, and is of what is still free then. A transfer that fails or expires is credit again.
If the credit is spent and refilled by false receipts meanwhile, the provider has lost work within its cap, as it would have anyway.

The row has a version. Without it, a repeated commit could follow another instance's end of the same transfer, and debit twice for one payment.

## Who is paid

Credit belongs to a signer, and anyone can open an account for any signer. If a request chose its account, an agent could turn its owner's deposit into credit, and have that refunded to an account of its own.
So each account gets back at most what it has paid.

## The wire

A request is an inquiry with the highest `seq`, which inquiries did not use. It is thus signed with no change to the signed bytes, passes the stock middlewares, and is a plain inquiry to a server that knows no refunds.

## Finding idle credit

An index by time would cost every call a write, in memory and in PostgreSQL. Instead a balance notes when it last changed, in four bytes of a row that is being written anyway, and all signers are scanned every ten minutes.
The floor of call ids looked like a free clock, but it is 0 for a new signer and stale for one that has just woken.

## Backups

A restored store [refunded credit a second time](../bugs/refunds/backup-refunds-twice.md). Its credit is now pledged.

## What it costs the store

These are calls a second in `store_speed DIRECTORY 1000000 3 8`, taking turns on 16 cores of a shared machine. Both are development builds, with the folder in memory.

| Before | 314,386 | 333,584 | 327,714 | 347,558 | 368,755 | 346,477 |
|---|---|---|---|---|---|---|
| After | 302,108 | 314,546 | 336,161 | 335,448 | 352,678 | 354,676 |

The mean is 2% lower, and pairs differ by between −6% and +3%. So a cost of that size is neither shown nor ruled out.

## What is left

A busy ledger keeps outcomes for only ten minutes. A transfer whose instances are all away for longer needs the operator's word. Only a sequence number for each key on the ledger would cure that.
We ran that case once, by a script that is not among the tests: with the gateway killed, 264,000 other transactions and 630 s made the ledger forget. The refund waited for `refunds --paid`, and was paid once.
