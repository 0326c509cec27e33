# A model of the settlement rules

## The problem

The first settlement design failed in ways that no test had looked for, so the second was model-checked before it was
built. That earlier model was a throw-away program, and it left out four rules: replacing a validator (S1), a leader
giving way (S4), the default cap (S5) and buying pairs (S8). We wanted a model that lives with the code, runs in every
`./check`, and covers those four.

## What we built

`crates/model` has three models: one hub's settlement, leadership, and the default cap. They share no state, so
joining them would only multiply their sizes.

| Search | Size | Result |
|---|---|---|
| 24 settlement scenarios, exhaustive | 5.5 million states | Every promise holds |
| Leadership, from all 64 patterns of faults | 960 states | Holds |
| The default cap, against five kinds of hub | 212,000 states | Holds |
| Random runs with every fault at once | 2,000 in `./check`; 50,000 once | Holds |
| Each of 58 clauses removed in turn | 61 searches | Each breaks a promise |

The first four rows took 31 core-seconds, and 7 s on ten cores of a busy machine.

We use Stateright for the search. We expected that a search of our own, which merges states that differ only in which
validator is which, would be needed to fit in a minute. It was not, so we did not build one. Two scenarios were too
large as first written, and were cut down: three replacements in a row (4.4 million states) became two, and a
replacement with a liar and a lost store now has one root, since with two it had not finished after 40 s. The random
runs still allow three replacements, eight lost stores and twelve roots.

## What it found

We found each hole below by thinking about the rule while writing it down. The model then confirmed the hole, and
checked the fix. The name in brackets is the clause whose removal prints the trace.

### Replacing a validator

**A replacement that takes effect when its notice ends can lock the pool** (`ReplacementNeedsRoot`, 7 steps). Two liars
and one honest validator sign a root. The honest one is then replaced, and nobody holds the leaves. One liar and one
lost disk do the same in 10 steps, at an honest hub. The operators cannot avoid this by checking health first, since they
approve a day before it happens. Such a replacement also voids a certificate that the hub has already collected.

| Option | Why not |
|---|---|
| Count a replacement as a fault, as the design did | A routine operation then uses up the tolerance that is meant for failures |
| Keep the timer, require a root between two replacements, and have the hub collect signatures again | That is three rules, and one replacement is still a fault |
| Have the outgoing validator stay until the next root | The ledger no longer lists it, so clients could not find it |
| **A replacement takes effect only with a root that a quorum of the new set signed** | Chosen |

With that rule the newest root is always vouched for by a quorum of the listed validators, a frozen hub's validators
never change, and a valid certificate stays valid until a root lands. The new validator has the whole notice to refill.
The price is that whoever sends roots can put a replacement off while the old set still has a quorum. Only a hub that
lies would want to, and the cure for that is to freeze it.

- **An approval must expire** (`ApprovalExpires`, 7 steps). Otherwise a thief with the owner key sends one that was
  abandoned, after its new key has leaked. That gives two liars a third seat.
- **The new key must differ from the others** (`NewKeyIsDistinct`, 8 steps), or one validator has two votes.
- **Only a validator may set its own address** (`ValidatorSetsOwnAddress`). The design let the owner change addresses.
  A thief with the owner key could then freeze an honest hub and hide its validators until the window had passed.
  Now that thief can end the hub, which every scenario but the prompt hub's allows at any moment, and can take nothing.

### Giving way

- The design had a leader give way to a replica that has the seal when it does not, or that reaches the ledger when it
  cannot. If each of two replicas lacks one of those, **they pass the lead back and forth for ever** (`SuccessorIsBetter`).
  So abilities are ranked, and the successor must be no worse at any that matters more.
- It also counted reaching a quorum. With one validator down, **a lying one can depose every leader** by answering only
  followers (`ValidatorsDoNotDepose`). Any replica can collect signatures, so validators need play no part.

### The default cap

The design's default was what the provider earned in the ten minutes before the newest root. A liar sets that figure.

| The hub | What happens | Steps |
|---|---|---|
| Gives its roots old dates | "Ten minutes" covers as long as it likes (`CapUsesOwnClock`) | 5 |
| Withholds roots, and then pays in a bunch | If the window is timed by the ledger, the cap ratchets up at no cost to the liar (`CapUsesTakings`) | 8 |
| Roots a payment from itself that the provider never saw | The cap rises by that amount (the same) | 6 |
| Is honest, and a root is late | If the window is timed by the ledger, the cap falls and stops a steady provider (the same) | 4 |
| Buys real credit up to the cap, and roots it | The cap grows with every root, without limit (`CapHasCeiling`) | 6 |

The fix uses only the provider's own clock and takings: the cap is what it took in the last ten minutes whose takings
have been paid in full. No such rule can tell a liar's purchases from real traffic, so there is a ceiling as well.

### Buying pairs

The rule holds as written. The hub must enforce its own limit as well as each allowance, since allowances reserve
nothing and one pair too many is an honest root refused (`HubLimitsPairs`). The fee must stay out of the pool, or the
pool never empties (`PairFeeAvoidsPool`). Validators need not know allowances: the hub's limit bounds what they store.

## Replaying it on the real code

A model says nothing about the code unless the two agree. `tests/replay` plays the model's random runs on the real
`Book`, `Escrow` and `HubState`, with real trees, proofs and all kinds of valid signature. It plays refused actions too.
In 2,669 runs they agreed on 117,647 offers signed, 95,770 refused, 16,741 roots, 619 replacements and every payout.
`./check` plays about 200 runs. It leaves out restored hubs and late admissions, and it drives the state machines and not the nodes.

We planted six bugs in the real code, one at a time, and the replay catches each. At first it missed one, a validator that
ignored vouchers' signatures. Our false roots then had one figure changed, which always broke a sum as well. They are now
drawn from the roots that a validator would sign if it skipped exactly one check. The only disagreement that we saw was the
replay's own fault: it had turned a root with an overdrawn leaf into the empty root, which is a true one.

## What it leaves out

It has no transaction fees, queues, bytes, clock drift or forks, and no admin key, payee keys or credit at gateways.
It assumes that a validator answers within the window for presenting, and that a refill is checked against the ledger's
root and takes no time. A hub's replicas are one machine, except in the model of leadership. Forged roots are those
within one unit of the truth, and two gross lies. Liveness shows that a way out exists, and not how long it takes.
States are compared by 64-bit hashes.

Some sentences have no switch, because no promise in the model depends on them: that `seen` never falls, the upper bound on
`released`, the fraud proof, closing, and keeping more than one root.
