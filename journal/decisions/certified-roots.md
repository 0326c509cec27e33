# Certified roots replace demands

The first design of settlement was optimistic: a root became final unless someone proved it false in time. We replaced it with a committee that checks each root
before the ledger accepts it. **`47f7921` is the last commit that had the first design.** [disputes.md](disputes.md) and [archive.md](archive.md) tell how that one was built.

The decision itself was handed to us, as rules S1 to S10 in [ARCHITECTURE.md](../../ARCHITECTURE.md#the-rules). This entry records why we agree with it, and what we decided while building it.

## The first design

A hub wrote its leaves to a shared archive and posted a root, which became final after ten minutes. In that time an auditor checked every account, and each party its own pairs.
Whoever could not get the leaves *demanded* them on the ledger, for a fee. A hub that did not answer in time, or that was proven to have lied, was frozen and lost its bond.

## How it failed

Reviews of `47f7921` reproduced each of these against real processes.

| What happened | The cause |
|---|---|
| A stranger froze a healthy hub in six minutes, for 4.00 | It made 400 demands, and then flooded the ledger's listener so that the answers came too slowly |
| A dishonest hub took its whole pool while the auditor ran | It withheld leaves until the auditor could no longer pay for demands |
| A gift of one unit made a provider spend 66.00 an hour | The provider's watcher had to demand every root of the giver's hub |
| An outage of the archive made our own watchers freeze honest hubs. After a longer one, a provider with receipts for 12,200 was paid 200 | The watchers demanded what they could not read, and the hub could not read it either |
| Restoring a hub from a backup locked its whole pool | The restored hub overwrote the archived summary of a posted root |
| The watch that each agent was asked to keep cost it 49 GB a day | An agent could check its own spending only by reading everyone's pairs |
| A stranger's hub made a gateway serve one payment 5,000 times, and a stranger used up all 256 hub ids | Anyone could register a hub, for a bond that a liar could win back |

The first four have one cause. **A ledger cannot tell a hub that withholds data from a watcher who only says that it does.** Whoever pays for demands can therefore be drained, and whoever
must answer them can be flooded. We had patched this three times, with grace periods, stretched deadlines and a minimum gap between roots. Each patch moved the cost to another party.
The old `docs/guarantees.md` needed ten paragraphs of known limits for disputes alone, which should have told us.

## The options

| Option | For | Against |
|---|---|---|
| Patch demands again | It trusts no committee | The cause remains, and every party must still watch |
| Put the leaves on the ledger | Nothing can be withheld | One hub changes 1.2 million pairs in an epoch, and the ledger takes 3,000 transactions a second for all forty |
| A committee that only stores the leaves, with fraud proofs for the rest (as in AnyTrust) | A dishonest committee alone steals nothing | Someone must still check every root within a deadline, and each agent must still check its own pairs |
| A validity proof for each root, with a committee for the leaves (as in StarkEx) | Nobody can steal | It must prove millions of Ed25519 signatures in each epoch. We did not try it. It could later take the certificate's place |
| **A committee that stores the leaves and checks the root** | Nobody watches, roots are final at once, and no short deadline remains | The hub and a quorum together can steal |

We built only the last. The first is the design that failed, and the others were rejected by reasoning, not by measurement.

## What we gave up

- **Safety with one honest watcher.** In theory the first design protected a pool as long as one auditor was honest and solvent. Now a hub and three of its four validators can take it.
- **Hubs without permission.** An admin admits each one.
- **The bond,** which only honest hubs could ever lose.
- **Privacy from validators,** who see every pair.
- **Quick exits.** A dead hub locked deposits for two hours, and now does for four days. Short windows were what turned an outage into a loss.
- **Free transactions.** Every key that sends one needs a little money.

## What we decided while building it

**A replacement of a validator takes effect only with a root.** We first built it as it was handed to us, with a timer. [The model](model.md) then showed that the timer can remove the only
validator that holds the newest leaves, which locks the pool. The same search added that approvals expire, and that only a validator may set its own address.

**The fee is taken when a transaction is queued.** The other choice was to take it in the block, as real chains do. A sender with money for one fee could then queue thousands of transactions,
of which one would pay. Reserving the fee in the queue would close that too, but needs a second balance for each key. Taking it at once needs nothing more.

**A transaction is screened before any signature is checked.** The flood that froze a hub was of junk that cost 129 signature checks each. A replica now tests size, expiry, the fee and the room in the queue first,
against its own copy of the state, and the state machine repeats those tests. Hubs and validators also have a listener and a thread of their own.

**The class for exits has no test that a transaction would succeed.** The first design ran such tests at the queue, and copies of one good transaction passed them for nothing. Now every copy pays a fee, and the window is three days.

**A provider's new hot key must sign its agreement.** Otherwise a stranger could register as a provider, and then name someone else's key as its own, which would stop that key from ever registering.

**A good signature by a key that is no validator is ignored, not refused.** A hub that is replacing a validator sends every signature that it has, and cannot know which set will be in force when the root lands.

**Registration fees are burned, and a hub has at most as many accounts as pairs.** If the hub's owner received them, it could open accounts for nothing until its validators ran out of memory.

**A leader gives way only when it cannot reach the ledger.** The rule that we were handed also counted reaching a quorum, with which one Byzantine validator could depose every leader. Any replica can collect signatures, so the leader needs no validator.

**The default cap is a provider's own takings over ten minutes, as far as a root has paid them.** The rule that we were handed used what the provider had *earned* in the roots. A dishonest hub could raise that with a gift,
and a late root could lower it for an honest provider. [model.md](model.md) has the traces.

**The mock ledger frees nothing of a retired hub.** S6 allows it to once the pool is empty. Hubs and validators do free their state, and that is where the size is.

## Size

We expected the ledger's rules to become much smaller, and they did not. `crates/settlement/src` went from 2,166 lines to 2,148, and the code in its `book/`, without comments, from 1,007 lines to 933.
Demands, holds, grace and four kinds of evidence went. Admission, validators, fees, allowances and key replacement came, and the new code puts one decision on a line.
What did shrink is the number of deadlines on which money depends: there were three, the shortest of five minutes, and there is now one of three days.

## Measured

`172022f` took three turns with `47f7921` on a quiet 32-core machine without AVX-512. [earlier-figures.md](../measurements/earlier-figures.md#with-certified-roots-and-billing-by-usage) has every run.

| | `47f7921` | `172022f` |
|---|---|---|
| `headline`: the slowest root, from its seal to its block, in s | 3.2, 5.7, 3.9 | **16.8, 19.7, 16.1** |
| `headline`: the p99 of the median second, in ms | 26.2, 22.1, 23.7 | 27.6, 26.6, 25.3 |
| `claim-flood`: until all are paid, in s | 14.1, 16.0, 14.1 | 14.1, 14.2, 14.1 |
| `claim-flood`: the slowest root, in s | 3.6, 4.0, 4.0 | 13.9, 15.6, 13.8 |
| `claim-flood`: p99, in ms | 232, 242, 250 | 503, 541, 548 |

On `headline` the busiest validator used about one core and 2.0 GiB, and wrote 14 to 21 MB to its disk in a minute. Serving forty hubs on `claim-flood`, it used 1.1 cores and 1.5 GiB,
and wrote 94 MB in 90 s. The benchmark does not count a validator's network bytes.

**Roots missed their aim of 10 s, and we have not proven why.** We suspect that the validators were short of CPU. The benchmark lets them use only idle time, and the hub and the generator
fill most of this machine. One validator alone [checked an epoch of this size](validator-checks.md#measured) in 2.5 to 3.0 s with 8 workers and AVX-512, using 8 to 9 core-seconds.
Here each used about one core on average. A run in which validators have cores of their own would test this.

A seal waits until the previous root is in a block. Late roots therefore mean fewer seals and fewer rounds of claims, which may flatter the comparison of latencies on `headline`.

### Validators at their own priority

We tested that suspicion in `c617c85`, which let the benchmark's validators compete for cores, with their workers at a niceness of 10. `fc68c6a`, which also has relays and the shared listener, then took three turns with `47f7921` on the same kind of machine.

| `headline` | `47f7921` | `fc68c6a` |
|---|---|---|
| The slowest root, in s | 3.3, 3.8, 3.8 | 9.8, 9.6, **10.1** |
| The p99 of the median second, in ms | 23.8, 22.5, 21.2 | **105, 89, 99** |
| The generator's own lateness at p99, in ms | 1.6, 1.5, 1.1 | 24, 19, 22 |
| The longest wait, in ms | 72, 77, 86 | 997, 1,207, 1,731 |

So the validators were short of CPU, and giving it to them costs four times the latency. Without AVX-512, this machine cannot carry a hub, its generator and four validators within both aims.
Receipts are the main job, so we took the change back, and **the aim of 10 s for a root stays missed.** These runs cannot tell how much of the latency came from the listener and the new generator.

With a machine of their own, four validators on 8 cores had one hub's roots in a block within 3.1 to 4.9 s, at 1.3 million pairs. The next things to try are a cheaper check at 50 million pairs, and keeping validators off the generator's cores.

One run of `all-leaves.toml` at `fc68c6a`, with AVX-512 and a memory disk on a busy machine, had its root of 50 million new leaves in a block after 80 s, against an aim of 90. Intake did not pause: the longest wait was 190 ms.
