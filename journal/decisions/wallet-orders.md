# The wallet's rules under orders

## The problem

With exact steps, a wallet had to know which call each range of totals counted for. Lost, late and overtaken vouchers moved those ranges between calls, and two bugs about ceilings stayed open.
It also lost money with no fault. `tests/interop/test_scarce_money.py` shows that, in one run each on debug builds and two busy cores:

| | Exact steps | Orders |
|---|---|---|
| 40 calls at once, on money for 10: answers, over six pairs of client and limit | 0 to 4 | 10, and 30 uncharged refusals |
| 20 streams at once, on a budget for 10 | failed, with streams cut short | 10 whole, 10 not started |
| Eight processes on one account, in six settings of 80 calls: failures | 1 to 79 | 0 |

In the last row the wallets now count 20,000 to 20,250 for the 20,000 that they pay. [Orders](orders.md) gave the design. These are the wallet's departures from its model.

## One pool of room

The model counted each rise of the total against one open call. We reasoned our way to a failure in that, once short calls queue at the server: the wallet may count a rise against one call while the server gives the money to another, which then ends with its room unused.
So a pair has one figure, `room`. An open call adds its limit, a rise takes from it, and it never exceeds the open limits. Only a rise beyond it counts towards one call's ceiling.
The bound is the same: a wallet signs no more than the sum of its calls' ceilings. A test with random hostile replies to two wallets holds it.

## The standing

A stream's bill has no standing, and a reply may or may not include a parallel call's charge. The model took the highest standing, which cannot follow a charge that is taken back.
The wallet keeps the standing less all that it had been billed when it sent the order. For a lone wallet that is a constant, and each reply is an upper bound on it. So it keeps the lowest, and replaces it when an order comes up short.

## No inquiries, and no guess without room

An order with a total that is spent already does an inquiry's work: it is served from credit, or is told what to sign. So the wallets send no inquiries. The cost is that the request's body is sent once more.

A guess that another wallet overtakes [must count](../bugs/wallets/g10-two-wallets.md), and a wallet cannot know of the other until it has happened. So a call guesses only if its ceiling could absorb the waste, and not for 16 calls after a sign of another wallet. We tried no other number.
Such a call takes one more request for each payment. `exclusive` saves that request, and is off because a call can then fail when the account is shared after all.

`need` alone does not tell a call whose turn has not come from one that cannot be afforded. We tried on paper to work that out from `credit` and `standing`, which fails when credit is both pledged and held. The reply now has `ahead`.

## Due calls keep their funds

At first the server pooled the funds of all due calls, and let calls under way overtake those that had not begun. Both take money that another wallet has already signed, which must then pay twice.

| Failures in 80 calls, eight processes | Always pooled (two runs) | Pooled once the deposit is spent (one run) |
|---|---|---|
| Whole answers, ceiling equal to the cost | 13 and 10 | 0 |
| Streams, ceiling equal to the cost | 15 and 22 | 0 |
| Streams, default ceiling | 0 and 1 | 0 |

We changed both rules together, and did not measure each alone. The server cannot see a budget. There the wallet's waiting calls give up one at a time, which frees the same funds, and 40 calls still get 10 answers.

## What `on_payment` is told

Our first rule gave each order the rise that it signed, and called it paid if the order succeeded. That was wrong: an order can succeed on another voucher's money. The check of the promises found 201 of 9,351 payments called paid with no receipt.
The second rule took amounts from receipts and said nothing of overtaken vouchers. It missed a payment that the server presumes after the hub has forgotten it. So what no receipt has covered is now told as unknown, once no call is open.

## How long it retries

Five tries, in 2.5 s, were too few. With a proxy away for 3 s the wallet gave up, the `openai` client made a new call, and one answer worth 6,009 cost 12,018. Cloudflare's 524 was not known as a lost reply, and cost 18,027 for no answer. A rolling deploy failed 6 of 1,108 calls.
A request that may have arrived is now repeated for a minute. So a site that is down behind a live proxy takes that long to report.

## Following a move

A wallet speaks only HTTP, so it cannot read the ledger. A provider that refuses a moved account now names the account that has the money.

| Question | Choice, and why |
|---|---|
| Which account? | The ledger says only that one was moved. So it is the richest at a live hub with the same owner and signer, which also finds the way back. Anyone can open an account for any signer, so the owner must match. |
| After a freeze or a withdrawal too? | No. An owner withdraws to cut an agent off, and only a move says that the agent should go on. |
| Who is believed? | Each origin, for itself only. If one site's word moved the whole wallet, it could stop the payments to all others. |
| A new call, or the same? | The same id and the next `seq`. A store keeps calls by signer, so a call in doubt still runs once, and a stream goes on. |
| Is the refused voucher given back to the budget? | No. A site could claim a move and then spend both. So under a ceiling with no room, the one call that finds the move fails uncharged. |
| Is the new account saved? | No. The SDKs keep nothing, and a restart costs one more refused voucher. |

For an owner with 10,000 accounts, a new wallet found its moved account, was served and read its balance in 1.1 s, in one run.

A site can now steer its payments to any account that the key signs for, within the same budgets. To rule that out would need the owner's signature on the move, which the ledger does not keep.

## What is left

- The wallet does not know the deposit, so parallel streams that used it up were all cut short. The server [now queues them](short-deposit.md).
- A stream waits by the most that it can cost, which is often a hundred times its cost. A small budget therefore runs fewer at once than it could.
- Pledged credit that a running call holds is set aside twice, so a new call's `need` includes that hold until the other call ends. The excess is credit. We first let a call sign only four limits more, and 5 tests of cut streams then had their next call refused. It is now four times the call's highest cost, which a site could reach anyway by raising the limit first. A call whose ceiling or budget has no such room is still refused, uncharged. The cure is for the store to keep the sum of running calls' first payments.
- We expected the SDKs to shrink. They are the same size: the ranges went, and retries, queues, proxies and redirects came.

## A price too many

The test of old data failed by chance, with 250 more paid than was due. A short answer at a fixed price has no bill, yet its standing includes its charge. A wallet whose first calls were paid from credit was never short, so it kept a base that was one price too high, and left that much as credit. It now takes the price off the first such standing. If that was wrong, one short order corrects it.

## Paying for the calls ahead

A short call signed `need` whenever the wallet's open limits covered it. But the calls ahead may be another wallet's, which signs for them too, so a sibling's limit was wasted.
Eight processes with five calls at once, and ceilings and budgets of exactly the price, failed 4 calls of 80. A wallet that may not guess now signs only the parts of the total that it knows to be its own.

| It signs | Failures of the eight | A lone wallet's 40 calls at once, with no room (five runs, on a busy machine) |
|---|---|---|
| Whatever its open limits cover | 4 of 80 | 0.25 to 0.42 s, 80 to 120 requests |
| Only this call's part | 0 of 480 | 0.62 to 3.37 s, 148 to 475 requests |
| **The parts of all its short calls** | 0 of 400 | 0.20 to 0.33 s, 80 to 125 requests |

The second was slow because replies come out of order, and each call then polled until the one ahead had signed.
