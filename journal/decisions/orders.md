# Selling by signed orders against one balance

## The problem

The hubs' books were exact, but 230 of this journal's 381 bugs were in the gateway, the keeper and the wallets (model-labelled, mostly by title). Three choices caused most of them:

- A voucher was both the payment and the purchase, so it had to be an exact step. One lost voucher held up all behind it, and parallel calls competed for totals.
- Instances shared no store, so allowances, tallies and handovers imitated one.
- A call had no durable record, so a retry could not be told from a new call.

Plain use lost money. A member whose holder had died took about 780 payments and served none. Forty parallel calls spent 60,372 of a deposit of 62,000 on no answer. A deploy onto empty folders erased 4.49 of one payer's 4.82.

## The design

A voucher only raises a balance, in any order. A signed order with a call id spends it. All instances share one store.
`crates/orders` has the rules as one pure function of one signer's rows, and `crates/payments` runs them against a store and the hubs.
We began from a written design with a model in Python, and changed it in the places below.

### One balance for each signer

The model had a balance for each pair, and a rule that moved credit between a signer's pairs. Credit already belonged to the key, and the signer's rows are the unit of a commit anyway. So pairs keep only what paying needs, and that rule is gone.

### Gaps, and not a lower bound in each attempt

The model raised a bound in every higher open attempt on each receipt. In a log that is n² writes for a burst of n. A pair now lists the ranges below its newest total that no receipt has explained. There are seldom more than two, and "each total is credited once" can be read off the code.

### No new field at the hub

The model had the hub count the statements that it has dropped, so that `Superseded` on a repeat could be trusted. That changes a public message and the relays, and matters only beside a second store, which the ledger's name already forbids.
Without it, an attempt whose answer was lost and that lies in a gap is presumed paid. With one store that is exact. Beside a second one it is the loss that the old design had too.

The first draft let any request presume. A payer could then pay 1,000 at another store, send totals of 1,000 and 1,001 here at once, and have the second request presume the first paid before its sender had saved the hub's refusal. That needed no fault. So only an attempt's sender, or anyone after 5 s, may presume.

### A call that its wallet cannot finish

| Option | Why not |
|---|---|
| The wallet queues calls | It knows its budget, but not the deposit, nor other wallets. |
| Pay the whole limit first | It is the simplest, and removes due answers altogether. But the hold for a 1 KB prompt with a limit of 64,000 tokens goes from 0.10 to 0.97, so five providers would use up a budget of 5.00. A limit above the ceiling needs the answer cut short, and a prompt with an image would be refused outright, since only the context bounds it. |
| Ask the hub what the deposit has left | A new query that shows a provider a payer's balance, and other providers still race for it. |
| Make a withheld answer free | A payer could make the provider work without end, on the same first payment. |
| **Make it free, and pledge its funds** | Chosen. |

The first payment of a withheld answer stays the payer's credit. It buys any work that is paid in full, but it cannot be the first payment of another such call, so each withheld answer needs fresh money.
Once the deposit is spent, or their wallet gives them up [one at a time](wallet-orders.md), the funds of due calls pool: of 40 calls on money for ten, ten are answered and thirty cost nothing.
The rules that judged whether a payer had had a fair chance to pay are deleted, since nobody is charged for what was withheld.

It has two costs. Unpaid work is bounded by ten times what the payer has paid, where it was nine, and a payer that also buys real work gets its first payments back as that work. And a payer with an empty deposit can spend pledged credit only on calls that it funds in full.
While a running call holds pledged credit, that is set aside twice, so a parallel call is asked for more than it needs. The excess is credit. Keeping the sum of the running calls' first payments would cure it.

A first draft limited the pledge to the credit that no call held. A payer could then hold the money with a request that fails, and get it back unpledged. It could also crowd its due answer out of the store, pay for it, and have the charge taken back unpledged. Tests now have both cases.

### Several wallets on one account

In the model three wallets lost 11% of their calls under tight ceilings, because one's payment funds another's call. Signed notes cured that, with headers of 6 KB.
Here a call that is short keeps a place for 2 s, and money goes to the places in order. The total that a call was told then stays enough for it.
At first, due calls always pooled their funds and calls under way always went ahead. Eight wallets with no room under their ceilings then failed 10 to 22 calls of 80, since each took the others' payments. Both now happen only once the hub refuses the voucher, and none of 480 failed.
A payer that never asks again, such as `meterline pay --origin`, sends `seq` 0 and gets no place. Otherwise each of its refused orders would keep the next one short.

### Smaller changes

- A settlement's key is the token in its call's row, so there is no table of keys. A cancellation carries the payment, which names the row.
- The floor is kept for each signer. A signer's rows of calls that never ran are bounded, and beyond the bound the floor rises instead, so nothing has to be refused.
- An attempt is never sent again under a newer stamp, and never taken over by a retry. Either could follow a sweep's void and precede its commit, and the hub would then accept a voucher that no store credits.

## What the simulation found

The story `orders` runs the real processor against real hubs. Its store repeats commits, leaves their outcomes unknown and goes down. Its first 126 seeds found two faults, neither of which the model could have had:

1. A request whose commit had an unknown outcome cancelled its token. For a settlement that is the key, which a repeated copy had used with success, so the service worked unpaid. Only the service now cancels its key.
2. A retry with a higher `seq` came between a commit and its repeat. The repeat was called a replay, and its call stayed running with nobody to do the work.

Later it caught a fix: an order at a frozen hub now waits for the pair's open attempts, and at first also waited for the hub's newest total, which never came.
One report was the check's own mistake: it did not count presumed money that had waited over the cap.
Another was a limit of the design. If a second store sells beside the first and the hub is frozen, the second can present a receipt that also pays for an attempt which the first has dropped. The first cannot know that, so with two stores the check demands credit only up to what both can prove, and for each store's own receipts. That is less than it demanded when seed 39 failed. With one store it is unchanged.

The check ran 100 seeds at first. They took back only four charges, where it wants five of each rare event, so it runs 200.

Fifteen planted bugs are caught, eleven within 16 seeds and four by tests of the rules. One more, a timeout that is taken for a refusal, was caught only at seed 385, because a hub is seldom silent for 25 s. It is not in the list, where it would be missed by chance.

The story does not run the keeper, HTTP or the SDKs, and has no restored store, moved account or change of price. Tests on real processes cover the keeper and the rest.

## What holds each aim

| Loss or aim | Test, or entry |
|---|---|
| A member took payments and served none | `test_every_payment_buys_work_after_the_first_instances_machine_dies` |
| 40 calls spent a deposit on no answer | `test_40_parallel_calls_on_money_for_10_get_10_answers` |
| A deploy erased credit | `test_a_rolling_deploy_onto_empty_folders_keeps_the_credit` |
| An interrupted `accept` | `accept_prints_a_verdict_before_it_obeys_a_signal`, and [two more](../bugs/stores/interrupted-accept.md) |
| Eight processes on one account | `test_eight_processes_on_one_account_fail_no_call` |
| Streams on a short deposit | [Its entry](short-deposit.md), with what is left |
| What no design can cure | [Last bytes](../bugs/gateways/last-bytes-in-doubt.md), [a restored machine](../bugs/stores/machine-restored-with-its-store.md) and [lost steps](../bugs/stores/lost-steps-divided-wrongly.md). [Slow syncs](../bugs/gateways/slow-syncs-at-a-gateway.md) cost only time |
| Three gateways behind nginx, through kills and promotions | [The check of the promises](promises-on-orders.md) |
| An hour of trying to lose money | [Two testers](../measurements/breaking-orders.md) |
| The proxy, refunds and books, MCP tools, and a gateway's deployment, with stock clients | `test_proxy.py`, `test_refunds.py`, `test_mcp.py` (which runs `examples/mcp`) and `test_deployment.py` in `tests/interop` |
| Many accounts, balances and moves | `test_accounts.py` with 200, [one run with 10,000](../../docs/accounts.md#speed), and `test_one_deposit.py` |
