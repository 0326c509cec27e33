# Payments whose answer is lost

## The problem

A gateway sends a voucher, the hub accepts it, and the answer is lost. Usually the gateway asks again and gets the original receipt. If it cannot, the provider is still paid
for the step, and the payer has bought nothing. [An earlier fix](store-edges.md) gave credit only after a freeze, and only if the provider promised that it ran one store.

We wrote `tests/attacks/answers` first, and played it on the old code with real processes:

| The answer is lost, and then | The old code |
|---|---|
| the hub freezes, with the default settings | Payers lost 6 steps of 6 |
| the hub freezes, with two instances | Both instances closed their payments unpaid |
| the hub dies before its next root, and another instance presents the pair's next receipt | The payer lost its step |
| the instance stays down while the payer pays another, until the hub has forgotten the attempt | The payer lost its step. This needs no freeze, and takes 33 s at a busy hub |
| the hub is drained | No harm: a drained hub still repeats its receipts |

The fourth is by far the most likely, and the documents listed it as a limit.

## The options

The hard part is that a lost answer looks exactly like a replay of a voucher that another instance has served. These were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Send each pair's newest attempt id to the validators | It names only the last step. It also misses the third case above, in which the step is in no root. |
| Have the hub keep statements until they are acknowledged | It closes only the fourth case, and lets providers decide how much a hub stores. |
| Compare only the sums: all that was paid, less all that was taken | The provider loses nothing, but a payer who keeps replays open takes the credit that honest payers are owed. |
| Let instances find each other, and exchange questions, through the ledger | It needs no setting and no holder. But the ledger would store messages, and any store that was used once would block all others. |
| **Compare each pair's total with what all instances took from it, and enforce one count** | Chosen. It is exact, and needs no attempt ids and no change to hubs or validators. |

## What we decided

**One count is enforced.** The design allowed instances that share nothing. We overrule it: no rule can be fair to both sides without hearing from every instance, and such instances also had no cap.
The ledger now keeps one number for each provider, set by compare-and-set. A store that is not named there, and has not joined the one that is, takes nothing.

**A pair is tallied up to its leaf.** A payer goes on paying while we ask, so the instances' sums are not a consistent snapshot. But every step up to the pair's leaf was already in some store's log,
as a receipt or as an open attempt, when the question was put. Each store therefore replays its log up to that total, and says whether an attempt below it is still open.

**Hanging up no longer loses an answer.** A request that ended used to drop its submission, which was then sent again. Any payer could thus have made every instance replay its log.
The submission now outlives its request, so only a real fault leads to a recovery.

## What we gave up

- Several instances now need two settings, and members stop when the holder is away for longer than their allowances last.
- A member that was killed delays all recoveries at its hubs until it is back. One that stops in order leaves its tally behind.
- A new count cannot see older steps. The provider is then protected by the sums alone, and a replay of an old step can compete with an honest payer for the credit.
- A bare `Provider` keeps no count, so nothing can stop it from being used beside a gateway.

## What a review found

Someone who wrote none of this killed three gateways and a hub at random, under replays, and every payer's charges and credit added up to what it had paid. Two attacks by hand did succeed.

**The library served a step and gave credit for it.** We had claimed that every step is in some store's log, but `Keeper::accept` logs no attempt. A payer sent one voucher twice while answers were lost,
had the copy recovered, and then had the original retried, for which the hub still had the receipt.
Logging attempts there would add a commit to every payment, and one that is never retried would block its pair for ever.
So a store now raises a fence before each tally, as an acceptor makes a promise in Paxos: it serves on no new receipt of the epochs tallied, and sends the caller to `recover`.

**After the hub had paid out, a voucher that never paid took an honest payer's credit.** With no leaves we had assumed that every open voucher was accepted. The ledger still shows what each account spent in all,
which now bounds that assumption. It is not exact, since a payer can spend on a provider of its own. An exact answer would need validators to keep leaves for ever.
