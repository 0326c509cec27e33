# The check of the promises, on orders

[The check](../../tests/promises/README.md) held on 2e0b9e42 while a dead holder could cost its payers half of what they paid.
Its faults never outlasted the retry horizon, it charged no fees, and it excused a member for as long as its holder was away.
A tester that wrote none of the new code ported it to orders, and removed those excuses.

## What changed

| Before | Now |
|---|---|
| A member was excused while its holder was away | An instance's fault excuses only the calls inside it. A database that cannot commit excuses all |
| An excuse lasted until the node was ready again | It ends with the fault, so the recovery is timed. `tests/independent` does the same for a majority |
| The default horizon, and no fees | A horizon of 64, which about 100 of a run's 125 faults outlast. Default fees, and one provider with only 12 |
| Only a lone gateway lost its folder | Every killed instance on PostgreSQL comes back on an empty one |
| A call that hung up could be charged with no work | It must cost nothing |
| A frozen pair's total came from its refund | It comes from the frozen root's proof, and from the ledger's presented total |
| `accept` was not timed, and G1 skipped it and the lost folder | Both are checked, and a fifth of the commands get a signal |
| A wrong charge could hide in a route's sum | The store is asked about each call that was worked for and not answered |
| A charge for lost last bytes was an expected failure | No line is expected to fail |

**Counting fees.** A fee of 10^10 would separate fees from payments by arithmetic alone, but no fleet has such a fee.
So the check counts each sender's transactions in the ledger's blocks. The first count missed the pairs that a new account buys.

**A silent instance.** nginx has no active health check, so a request inside a paused instance waits for the whole pause. That request is excused.
One wallet also calls each instance at its own address, which shows that the others sell on.

## Runs

All were on five cores or fewer, of a machine whose load average was mostly 40 to 200. A full run has about 14,000 calls, 29,000 orders and 125 faults.
It takes just under four minutes, or five if a watcher must freeze the hub. Five runs on a throw-away store came first, to debug the check.
They showed that both wallets called an overtaken voucher `paid` with no receipt, in 201 of 9,351 cases.

| Seed | Program | Longest wait | Result |
|---|---|---|---|
| 265091 | cdd3b56e, embedded stores only | 5.2 s | **B4 broke, by the product:** [`meterline_frozen` was said of a paid voucher](../bugs/ledger/frozen-said-of-a-charged-voucher.md) again |
| 707306 | an early build with PostgreSQL | 13.1 s | **B9 broke, by the check.** Two requests were inside a dead machine. The check took its replacement's start, 1.2 s later, for the end of the silence |
| 32782 | da6f5967 | 4.5 s | **B4 broke, by the check.** nginx repeated a request, and only the second copy was `meterline_busy`. The record now shows such repeats. The wallets did not list such a call as unanswered, and now do |
| 147400, only `few_fees` and a freeze | da6f5967 | | **Broke off, as it should:** routine claims had spent all 12 fees |
| 265091 | with `accept --request` and the kept fees | 4.7 s | **K1 broke, by the check.** The port counted a receipt that was turned away at the cap. The old check had not |
| 49669 | the same | 7.0 s | **The same.** Both records hold under the corrected line, and break it if the cap is lowered from 20,000 to 19,900 |
| 536841 | 11278a92 | 4.6 s | **G23 broke, by the product:** a wallet's fifth try was served and its reply lost, so it paid 100 and never fetched the answer. **B13 broke, by the check,** which missed a voucher when two receipts in a row were lost |
| 536842 | c66bc53f | 5.6 s | All held |
| 536843 | c66bc53f | 4.6 s | **G9 broke, by the product:** in a rolling deploy, all five tries of two calls met the instance that was stopping |
| 536844 | c66bc53f | 6.4 s | **B6 broke, by the check.** A bare voucher was refused, and was accepted after a top-up. That is no replay. The line now demands at most one sale for each voucher |
| 862186, 745958, 536845 | | | Void: a half-copied SDK did not compile |
| 536846 | c83110b1, with wallets that repeat a lost request for a minute | 12.0 s | **B9 broke, by the product:** an instance that was cut off from PostgreSQL held each new order for 10 s before it said `meterline_busy`, while two others were healthy |
| 912015, 912018, 912019 | the same | 9.8, 8.7 and 8.2 s | All held. They ran at once, on four cores each, and the load average reached 335 |

The first four runs did not interrupt `accept`. In no run that reached its end was a unit paid that was neither a sale nor credit.
By hand, `accept --request` was refused for its deposit, and the same command was paid after a top-up. Line K13 demands the first verdict, but no run met that case.
With recoveries timed, `tests/independent` held on 2e0b9e42 with seeds 2203628965, 2833173667 and 1155471553. Its longest wait was 4.1 s.

**B13 took an interrupted call for a refused one** (seed 892141). The order was funded and the API worked. Its instance then lost the store's answers for 12 s, the call was closed with no charge, and the order got `meterline_closed`, as the documents say. The check counted that as a refusal. It now counts it as a start only if the work falls within that request, and so does a fault of that instance or of its own store. The first version also took a fault of PostgreSQL for a gateway that does not use it, and a cut from the ledger. A second reader removed both.

## Fourteen fresh seeds on 85428701

They ran seven at once, on four cores each, with the older B13. Every line was exercised in every run.

| Seeds | Longest waits | Result |
|---|---|---|
| 484325 to 484331 | 6.8, 4.5, 5.3, 7.9, 8.7, 5.5 and 3.7 s | All held |
| 749125 to 749129, and 749131 | 8.2, 5.1, 3.8, 5.6, 4.9 and 4.5 s | All held |
| 749130 | 10.5 s | **B9 broke, by the product.** Every other line held |

In 749130, hub 1 was paused from 3.0 to 35.0 s. One relay was cut off from the hubs from 33.0 to 45.1 s, and one follower from everyone from 39.3 s.
The other relay and two replicas were in reach. `shared` was paid at that hub again at 35.4 s, but `single` only at 45.5 s.

The logs do not show where its link was, so the cause is a guess from reading. After a long outage, `Search::escape` sleeps 2.5 to 5 s after each visit,
and does not look at its pending visits meanwhile. One visit to a silent replica can then cost two sleeps and a handshake's timeout.
The link may thus have stayed at the relay that was cut off until that one was healed.

A scripted hub confirmed the guess: with the relay cut off and one replica down after a pause of 30 s, a link waited 10.8 s. A visit that timed out also left its outcome unread, so every later visit's was read one backoff late.
Now a silence counts towards the backoff, visits are read throughout it, and it is at most 3 s, so that three fit in the promise. In a long outage that makes up to twice as many dials.
We rejected one backoff for each round of all endpoints, since every provider would then reach each restarting replica every few seconds.

## Seed 187148

At a load average of up to 290, **G5 and B10 broke, by the product:** [a new instance closed live calls](../bugs/stores/new-instance-closes-live-calls.md), and [pooled funds were asked for again](../bugs/commands/pooled-funds-are-asked-for-again.md). Every other line held.

## Fresh seeds with moves, and the faster recovery of backlogs

These ran on debug builds, at load averages of 50 to 400. Every line about money held in all nine runs.

| Seeds | Longest waits | Result |
|---|---|---|
| 184552 | 14.1 s | **B9 broke, by the product:** [the wallets' pauses](../bugs/stores/long-pauses-after-one-instances-outage.md). It looked like the machine's load, but the record showed no stall at that time. This run's hubs were patched to keep one active pair, so that their checkpoints turned urgent |
| 941200 | 6.0 s | **B10 broke, by the product:** [a gateway exited at its start](../bugs/gateways/gateway-exits-at-its-start.md) |
| Both again, after their fixes | 7.9 and 3.9 s | Held. A seed does not fix the timing, so only the bugs' own tests show the cures |
| 460864, 788804, 373909, 748718, 835597 | 5.3 to 7.1 s | Held. The last two had both fixes |

## After the last fixes

Seven fresh seeds ran side by side on `d2065308`, with four cores each: 347104 to 347110. Every promise held, over 104,000 calls and 863 faults. The longest waits were 4.6, 6.0, 4.6, 7.1, 5.2, 6.0 and 4.4 s.
