# A dead or lying hub: the ledger's rules

**The problem.** Whatever a hub does, an honest party that acts within the windows must lose no more than R16 admits, and nobody may freeze a hub that is honest and up.
[disputes-elsewhere.md](../measurements/disputes-elsewhere.md) says where the outline came from. Working it through changed three parts of the first design. All three were found by reasoning, before the model ran.

## What changed, and why

**A listing carries a proof for each pair.** At first a hub only listed an account's totals with vouchers, and each row then counted as a receipt that anyone could hold against the root.
But a hub can charge a payer for a real voucher, credit the money to a friend, and leave that pair's leaf empty. After a freeze the provider presents its receipt, and the payer pays twice.
To stop that the payer needs the pair's proof, which the hub need not give, in a second round of demands that the window has no time for. With the proof in the row there is one round,
and no new kind of evidence. The price is 10 rows to a page instead of nearly 400.

**A deadline stretches; a demand is never refused for load.** At first a demand was admitted only if its answer fitted a fixed deadline. A lying hub could then fill that room with demands on itself
until its root was final. Now each deadline allows a block for every 8 pages owed, so the answer still always fits. Fees are burned, unused pages too, or stretching its own deadlines would be free.
Demands can therefore delay finality, at a price. They cannot make a false root final.

**One listing for each account and root,** not one at a time for each account. A hub could sit on its answer about one root while the next root's window for demands closed.

## Smaller decisions

- **Keys travel with what they signed.** Signatures are then checked on any core without state, and the state machine only compares keys.
- **A presented receipt brings its account's leaf,** and is paid only from that account's remainder. Paying from the pool is simpler, but lets a liar spend other payers' deposits.
- **Withdrawals stop at a freeze,** and the refund includes what was released. Otherwise an owner would race the receipts against its account.
- **An ignored withdrawal is provable from one leaf.** The ledger cannot know how much was unspent when the hub heard a request. But a hub that releases less than was asked has used up the deposit, and that leaves a floor under `spent + released` for ever.
- **The archive holds every account and provider leaf of each root, and only changed pairs.** Changes alone would make each refund replay the hub's whole history. It holds no signatures: providers keep their own vouchers, and a hub's newest one answers any listing.
- **Only a dispute that would succeed gets a dispute's lane.** The state is cheap to copy, so admission tries it. Copies of one good demand can still crowd that lane, since transactions are free; a true challenge has a lane that they cannot.

## The default windows

| Window | Blocks | Why |
|---|---|---|
| `answer` | 150 (5 min) | 30 times the longest failover |
| `finality` | 300 (10 min) | Time for a watcher to restart, fetch a root's leaves and get through a full queue. It is also how long a provider waits for its money |
| lease | 300 (10 min) | A hub outlasts that long an outage of the ledger |
| `silence` | 1,800 (1 h) | Six leases: an operator can repair a hub long after it has stopped serving |
| `backlog` | 900 | At about 16 rows a transaction and a third of each block, some 29 million pairs. All 50 million need the whole lane, or the slack below |
| `presentation` | 1,800 (1 h) | The lease and the backlog, and 600 blocks to spare |

These are judgement and arithmetic, not measurements.

## The exhaustive model

`crates/settlement/tests/rules/exhaustive.rs` plays every history of one hub, two accounts and two providers on the real state machine: up to two roots and a few deeds, from genesis and from a busy final root.
A deed is a payment, a top-up, a withdrawal request or one of 66 lies. The hub dies in every state, and the game is played to the last refund, with its friends always first.
Two deeds are 34,261 states, and run with the tests. Three are 834,453, run once, in 445 s. Neither broke a promise.

It can fail. Leaving out any one of the five things that honest parties do gives a counterexample, and a test keeps that so. We also planted five bugs in the rules:
ignoring the frozen leaf, paying past a remainder, not holding finality for a demand, paying out before the window closed, and accepting a newer receipt against an older root.
**The model missed the last,** because parties tried their charges only when a root was new, before any newer receipt existed. It now tries again at the end, and catches all five.

It does not cover the queue, honest parties who act at the last moment, listings of several pages, or building proofs from answers. Table tests do.

## A second reading

Someone who had not written these rules then read them as an attacker, and found two ways to empty a pool and one to outlast a window
([bugs-found.md](../measurements/bugs-found.md#four-holes-in-the-ledgers-rules-found-by-reading-them-as-an-attacker)). The model had missed all three:
nobody in it registers a provider after a root, its auditor sees whole trees, and it has no queue.

**Hidden leaves.** An auditor that must demand pages asks for those of the parties that exist. A leaf under a higher number was seen by nobody, and paid once its party existed.

| Option | Verdict |
|---|---|
| The auditor checks that its pages add up to the root, and demands the rest | Each round of pages can be stalled for `answer` blocks, and demands stop at a fixed height. An account's leaf can also count for nothing |
| A new kind of evidence: a page that shows a sibling past the last party | More rules, and every auditor must know to use it |
| **A root pays nobody it has not seen** | Chosen: two conditions, and what is hidden is worth nothing |

**A flood of the lane for disputes.** Admission tries each dispute against the last block, so 12,000 copies of one good demand all get in, and only the first pays.

| Option | Verdict |
|---|---|
| Admit only one of each | A stranger takes the auditor's place with the same demand, and gives its money away before the block |
| Also reserve the fee at admission | Outcomes would depend on the queue. And a payer that pays itself has millions of good receipts for nothing |
| Take turns by sender or by provider | Keys and providers are free |
| **A window does not close on a dispute that was turned away** | Chosen: one height for each hub. Whoever floods can only delay |

This bent R15, and was [tightened later](#grace-had-no-price). It also means that an honest backlog of receipts can no longer outlast `presentation`.

**Tried, and found sound:** the floor for withdrawals, by induction over requests; a listing whose pages are all full; an account opened after the frozen root;
a receipt presented twice, or by its payer; a hub's answer replayed by a stranger; a feed that a flood might truncate (it is never pruned).

That left three things, which the next sections take up.

## Grace had no price

**R15 said that demands stop at a fixed height.** Grace broke that for nothing: 12,000 copies of one demand, every 32 blocks, stopped a hub's finality for ever. It also opened again the window of any old root that was still held.

| Option | Verdict |
|---|---|
| Restore the fixed height | A liar fills the lane for one window, and its root is final unread. No queue of finite size can have both |
| Cap the grace | The same, for a flood a little longer |
| Reserve fees at admission | A second kind of balance, which every transfer must know |
| **A lane of 512 that runs before any money moves, and takes each demand once, if its sender can pay for all it has there** | Chosen: whatever is in it is certain to burn its fee, [once it also ran before challenges](../measurements/bugs-found.md#a-review-of-grace-the-gate-the-link-and-the-verifier) |

The rule that replaces it: **demands on a root stop at a fixed height, or 32 blocks after the last one that found that lane full.** Grace keeps open only the windows that are open.
It is as strict where it matters. The fixed height was there so that delay has a price, which is 8 fees a block through the deadlines. A block of grace costs 16, though one flood serves for all hubs at once.
Without it, 512 fees a block for one window, 1,536 in all, would buy a liar its whole pool.

Copies now go to the ordinary lane. So a liar could make the auditor's demands first, and keep that lane full: the auditor would sit waiting to send while the answers came and went. It now also watches for
the demand to appear. That was found by reading, and no test aims at it.

Presented receipts keep the old grace. They cost nothing, so their flood has no price, but it can only delay the refunds of a hub that is already frozen.

## What withholding can cost an auditor

A hub could post 16 roots a block and withhold them all, at 2.26 each to whoever audits: 10,848 in ten minutes.

| Option | Verdict |
|---|---|
| The hub pays for its answers | The ledger cannot tell who was at fault, so a stranger drains an honest hub |
| Public pages are free | A stranger demands 15 pages a block, and stops finality for nothing |
| A cap on pending roots | A stranger holds finality, the hub cannot post, and its lease ends |
| A demanded root voids all other pending ones | One root a window, which is the least possible. But one payer that checks by listings would halve everyone's pace, and "final" would no longer be a prefix, on which every client leans. Not built |
| A gap that follows from `finality` | Built first. It tied how long money waits to how often roots may come, and the tests that need a long window with many roots would have taken minutes |
| **`root_gap`, and four times that while a demand holds a root** | Chosen: 8 roots and 18 in ten minutes, 600 times less |

At that pace the auditor's own demands are under 6 pages a block, so they build no backlog that would keep it there. A stranger can make an honest hub's epochs 80 s long, and no longer; start-up refuses a lease that this could end.
The hub still pays nothing, and can raise the price of a root by opening empty accounts, which the mock ledger does not charge for.

## What the bond is worth

A liar with its own payer and provider signs a receipt for 2^64 - 1, and takes nearly the whole bond as its share. **No rule that shares the bond by evidence can stop this.** An honest provider's evidence is a voucher and a receipt that
the account cannot cover. Keys, accounts and providers are free, so the liar can give its own providers the very same history, as often as it likes. The ledger sees no difference, so with `k` copies the honest one gets `1 / (k + 1)` at most.

| Tried on paper | How the liar answers |
|---|---|
| Count an account's shortfall only up to its deposit | It deposits more, and pays that to itself |
| Weigh by what a provider earned in final roots, or by its age | It pays itself beforehand, and registers early |
| First come, first served | It knows of the freeze first |
| Burn half of the bond | Lying then has a price, but an accident has half the cover, and the victim of a lie still gets nothing |
| Each provider reserves a part of the bond before it serves | This works, since it is not pro rata. It is a transaction for each provider and hub, 1.6 million of them, and the least bond split 40,000 ways is 0.025 |

So R16 stands as it is, and [the guarantees](../../docs/guarantees.md#who-is-trusted-for-what) say what follows: the bond insures against accidents, and a provider's only defence against a liar is its cap. A test pins that the invention takes nothing but the bond.
