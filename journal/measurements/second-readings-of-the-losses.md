# Second readings of the cures for the known losses

Each part was read by one who had not written it. That reader compared the replaced tests with their originals, tried to break the argument of each proposed limit, and made one attempt on real processes. The verdicts are model-labelled.
Seven of the eight readings found a fault that the part's own tests had missed.

| Part | What the reader found | How it ended |
|---|---|---|
| [The float](../decisions/float.md) | By reading: a thief of the hot key can have the ledger count refunds that were never paid | [Its own entry](../bugs/refunds/thief-inflates-a-count.md). An attempt with the ledger and the gateway killed during a refund held |
| [Refunds and fees](../decisions/refunds-from-the-float.md) | By reading: the watcher's own `Freeze` could spend the fee that was kept for the last receipt, and then also skip the float's target | Two more fees are kept. On real processes, the least that sells now freezes, presents and is paid |
| [Pledges](../decisions/pledges-end.md) | A call that the API refuses could pass through due calls' funds and free them. It got 10,000 of unpaid work for 100, against a bound of 2,000 | Those funds stay pledged |
| [The gateway's endings](../decisions/one-ending.md) | A resumable tool whose poll fails had sent its progress with no pledge, so one price repeated it without end. One changed test no longer saw a wrong pledge | It pledges, and the test checks each row's pledge again |
| [Wallets](../decisions/lasting-budgets-and-keys.md) | A key with no time fails for some minutes after a repair, and half of a bug that was called fixed was not | Both are open entries. Twelve wallets that raced with one key, and 16 that raced for one budget, held |
| [One door](../decisions/one-door.md) | Nothing. A conversion of 0.2.0's store with 12 killed starts, three times, gave exact credit | Nobody checked that a kill fell inside the conversion |
| [Stores' anchors](../decisions/store-anchors.md) | A copy that had started unchecked could unlock its old credit with a voucher of one unit | Its first sale at a hub now waits for an anchor |
| [Groups' anchors](../decisions/anchors-of-groups.md) | A regression. With the validators away, a restored ledger served beside a hub that had read later blocks, and a confirmed transfer was gone. 8765dfb2 had stopped | See that entry. The guard and [the drawn id](../decisions/drawn-id.md) were only read |

The fixes for those finds had one more reading. It found [three faults of the hubs as stand-ins](../bugs/replicas/hub-restored-with-its-machines.md), and [a tool's response that can leave unpaid](../bugs/gateways/unpaid-work.md). It also found that playing the conversion's kills in eight lanes, for 62 s in place of 326, let a refused store pass. That change was undone.

## The proposed limits

| Remainder | Verdict |
|---|---|
| Strangers learn an only customer | Accepted under the corrected promise. For the rest of that entry a cure is known, and was not built |
| `submit` beside a store | Accepted. Its test injects the hub's forgetting, and plays no restart |
| An old key on Solana | Accepted once its bound named the harm of a stolen hot key. Its test runs on a model of Solana |
| A new budget file; a write with no key | Accepted |
| A reader far behind; input beyond its bound | Accepted |
| Unpaid work, and padded reasoning | **Left open.** Two readers broke the daily bound, and one of the two cures opened another gap. Without running counts, a gateway's death can also give away more than the 100 tokens that were proposed |
| Receipts that nobody presents | **Left open.** Accepted for fees that were taken away, and for a lost store. But first payments that come together, and a process that has not heard its balance, can still pass the check of fees, and both can be cured |
| An old copy of a store | **Left open.** Accepted for a copy from the middle of a call, and for frozen hubs. A running copy that another has overtaken sells for vouchers until its next anchor, which is the price of not waiting, and no impossibility |
| A restored group | **Left open.** Its bound was wrong for the ledger, and a further reading broke the corrected one |

## A later reading

| Part | Verdict, by reading |
|---|---|
| The seven limits' old tests, which demanded the impossible | Each keeps a passing test of its bound. Two became such tests, and five are gone |
| [A call's place](../bugs/wallets/stall-loses-a-calls-place.md), [paying ahead](../bugs/gateways/hop-that-waits-for-a-whole-answer.md), and the provider's side of [the lock](../bugs/refunds/thief-inflates-a-count.md) | Two faults, both fixed. A full table of counts could drop the true store's, and the proxy paid ahead at a site that had sent a false bill. The fixes had no further reading |
| [Catching up](../decisions/credit-in-the-attempt-id.md), and the gateway's loops and shared connections | No fault. On real processes, a new store that was killed six times among eight inquiries gave its payer the last credit once. A gateway that was killed five times under six clients' `POST`s charged exactly the 715 that were answered |
| Padded reasoning | **Accepted as a limit,** with two provisos that its entry states |
| Unpaid work | Its daily bound held. It stays open for a gateway's death without running counts |
| Receipts that nobody presents | Two gaps are closed. It stays open, since instances on one database can each give away the last fees within ten seconds |

The check of the promises now lets a day pass at its end, by three inquiries of each payer. From the first to the second took 0.05 s. In its first run that line held for two payers with pledges. The same run, of seed 11 with 100 s of load and at a load average of about 100, broke B9 once, by a first call of 11.1 s. The check itself sent nothing for the first 3.1 s of those and stalled for 2.4 more, and the ledger was away from 5.4 s. That the machine caused it is not shown.

## Replaced tests that are weaker

- Three tests of a store's copies now allow the second before an anchor, since a sale with a voucher waits for none.
- If a payer's row, its calls and a sale are all lost, a repair gives that sale as pledged credit, where it gave nothing.
- After a restored hub has stopped for good, going back to its newest folders needs the machines' records too.
- The test of moves in turn no longer keeps the validators away. That case is a part of the restored group's remainder.
- Nothing shows any more that credit which 0.2.0 left undated is refunded, since that test ran an old instance on the new database.
- A retry may now get 409 for 30 s in one test, where a lease is 6 s.

## Catching up

[Credit in the attempt id](../decisions/credit-in-the-attempt-id.md) and [the tails](../decisions/a-rounds-syncs-at-once.md) had two readings. One found that a tail could complete a twin of its store, which is cured. It also noted that no test has a tail complete a charge whose answer is gone, which is still so.

| Question | Verdict |
|---|---|
| Credit that was spent after the last voucher, and a voucher that lands late | Accepted as limits |
| A lost store and a frozen hub | Accepted only where the replicas are gone. The test of that bound keeps them running, and allows three calls, which any outcome passes |
| A lost store and another hot key | Accepted for a key that is lost or stolen, and refused for a routine change |
| An old copy of a store that runs on and is overtaken | Accepted, given the rule that a sale with a voucher waits for no anchor. That entry is now a limit |
| The scenarios of mixed stores, whose gateway now runs beside `accept` | As strict as before |
| The promise that no answer leaves unpaid, which now allows a lost store's last credit | Accepted, and weaker than it need be: it allows each call that a fault ever struck in the lost store, and not only those unconfirmed at the last voucher |
