# A check by someone who has not read the code

The benchmark and the simulation share the system's types, trees and client, and so could share its
mistakes. [`tests/independent`](../../tests/independent/PROMISES.md) was written in Python from the
documents, `--help` and the files that `meterline dev` writes. Its author read no Rust.

## Decisions

- **Record messages, not conclusions.** The clients judge nothing. The checker matches replies to
  requests, verifies every signature, replays the ledger from its blocks, and rebuilds both trees of
  every root. A record can be checked again, and doctored.
- **Bound each answer instead of searching for an order.** A pair's statements form a chain, and each
  was decided between its first offer and its first receipt. So any total, balance or `available` has
  a floor and a ceiling, which meet when nothing is in flight.
- **Work out `released`; do not ask.** It depends on the moment when the hub read the request, which
  no client sees. But if less is released than was asked, nothing more can be spent. So the epoch's
  last `spent` gives the same figure, provided that the load does not top up in that epoch.
- **Send every refused voucher once more at the end.** A copy lost in a failover may be accepted after
  its retry was refused, and a root cannot be rebuilt without that statement.
- **Hold a fault until service is back.** A fault that ends after 4 s cannot test a promise of 10 s.
- **Lay out the cluster by hand.** `dev` cannot mix hubs of three and five, or put a relay on each link.

## Can it fail?

Each of the 24 checks objects to at least one doctored record, on every run. And with
`skip_restart_gate` on every node, one *ambush* on each group broke at least 12 of them: 33 broken
links in the pairs' chains, 9 wrong roots, and 881 receipts beyond a deposit.

## What was run

29 runs of a debug build, on a shared machine of 32 cores whose load average was between 65 and 97
whenever we looked. A plain run has about 60,000 submissions, 55 roots and 32 faults, and takes
130 to 180 s, on two cores too. The first three runs had fewer kinds of fault, and the gap between
blocks was not yet checked in seeds 1 to 8 (as first run) and 100.

| Seeds | Runs | Result | Longest wait with a majority up |
|---|---|---|---|
| 1 | 1 | one mismatch with a document | 2.7 s |
| 2, 3, 5 to 16, 22 to 24 (5 and 6 three times) | 21 | all kept | 1.4 to 8.5 s |
| 21 for 200 s, on disk and in memory | 2 | all kept | 3.8 and 5.7 s |
| 100 for 680 s: 338,798 payments, 268 roots, 296 faults | 1 | all kept | 6.1 s |
| 17 to 20, side by side | 4 | **the 10 s promise broken**; all else kept | 13.4 to 19.1 s |

No run showed a wrong receipt, refusal, root or payout.

## What it found

**Four runs broke the 10 s promise, in the same seconds.** The twelve groups of four separate clusters
fell silent within a few seconds of each other, some with no fault on, and came back together about
13 s later. The log of one such hub shows its replicas running, and losing and finding their leader
again and again. Just then a benchmark held all 32 cores at top priority and synced 300 MB/s to the
same disk, which is the likely cause: all replicas were slow at once, which is not the failure of a
minority. It is not proven, since nothing measured the disk. The check was not eased, and these
seeds were not run again. The recorder now notes slow syncs, as evidence that excuses nothing. So
this check can fail on a machine that is starved.

**Waits of 5 to 8.5 s are not explained.** There were five. The records of the first two, 8.5 and 5.4
s, were not kept, because those runs passed. In a third, a voucher was answered only 6.4 s after its
hub's leader was killed. In a fourth, in memory and so with no disk to blame, three replicas of five
in turn failed to answer for 3 s *after* a paused leader had come back and all had said that they were
serving. A busy machine may be all there is to it. The cause was [found later](#the-check-repeated).

**The documents were enough.** The client agreed with every vector that it was tried on, and ran
against the cluster, at the first try. Three things were missing:

- A claim's row with a valid proof of *absence* is a `BadProof`, where the page said only that a row
  with nothing due is not bad. That is intended, so the page and the checker's model now say it.
- `[replica.tuning]` and `skip_restart_gate` were in no document. They are now in `docs/replicas.md`.
- How to cut the power of a `faulty-node` had to be asked. It is `faulty-node lose-power`.

## The check repeated

Someone else repeated it after the review's fixes, with a release build of c645d5f, at low priority,
on the same machine at a load average of about 100. Two of three fresh seeds **broke the 10 s promise**.

| Relays | Seed | Longest wait | Result |
|---|---|---|---|
| In the recorder | 31 | 8.0 s | all kept |
| | 32, 33 | 29.5 and 21.4 s | the 10 s promise broken; all else kept |
| *To find the cause, these four side by side:* | | | |
| In the recorder | 32, 33 | 61 and 47 s | a group did not heal in 60 s, and the runs broke off |
| In a process of their own | 32, 33 | 4.2 and 3.4 s | all kept |

**The cause was in the check.** The disk was idle. The nodes' logs showed one leader being lost and
found again several times a second, mostly with no election: its heartbeats were late. They all passed
through the relays, which shared one Python event loop with all the clients. When replicas send their
clients elsewhere, the clients shake hands again and again; that fills the loop; heartbeats queue
behind it; so the replicas send their clients elsewhere. In the two runs that broke off, the loop was
late for about 4 s of every 5, for a minute. That is a slow network between all replicas, which no fault
had asked for, and it fits the earlier waits too, though those were not traced.

So the relays now have their own process. No limit, fault, load or check changed, and a cut is confirmed
before the fault goes on. The recorder also notes when it is late, which excuses nothing.

The runs that broke off also failed the checks that need a finished run: nobody had been paid. Among
them were 15 refusals that the checker could not confirm. Each account had vouchers whose answers were
never collected, and the one `Superseded` names such a voucher's total.

**What is left over 3 s.** The 3.4 s was a client that gave a paused replica its 2 s, and was then itself
kept waiting during its next handshake; the hub had a new leader after 0.7 s. The 4.2 s was between
blocks, which are 2 s apart anyway, with all the ledger's replicas killed and then one wiped.

**Fresh seeds since,** with debug builds:

| Commit | Seed | Longest wait | Result |
|---|---|---|---|
| Just before bf4ce58, with its fix | 41 | 2.3 s | all kept |
| | 42 | | **broke off:** a paused replica died of SIGHUP, and nothing restarts it |
| b0c55e7 | 43, 44, 45 | 3.7, 3.2 and 2.7 s | all kept. Both waits over 3 s were between blocks, across a kill of the whole ledger |
| Disputes and the archive, just before they landed | 46, 47 | 2.6 and 2.3 s | all kept |
| dfa5759, with them | 48, 49 | 3.0 and 3.6 s | all kept. Both waits were between blocks; the longer spans two kills |

Seed 42 had been started in the background, and its shell ended in that very second. A paused `sleep`
died in the same way when we tried it, and a running one did not. The seed was not run again. Keep the shell open.

**What it taught us about the system.** We put a fixed delay on every link of an idle ledger, with the
default heartbeat of 50 ms, and asked 100 times in about 20 s whether a replica was serving:

| Round trip, ms | 0 | 60 | 120 | 180 | 250 | 400 |
|---|---|---|---|---|---|---|
| Serving | 100 | 100 | 100 | 70 | 32 | 0, and no block |

The settings already said to keep `heartbeat_ms` above the round trip. The promise did not, and now does.

**A second opinion on the proof of absence.** The model's `BadProof` is right, and as strict as before: it
demands one exact outcome, and the same money moves. The ledger's protocol now says so. Seeds 31 to 33
each sent 25 or more such claims, so the rule is exercised. But the page and the model were both
changed to fit the program, so here the check guards against change, and confirms nothing independently.

## Hubs that end

Freezes, exits, disputes and the archive had been tested only by their author. So the check gained a second story, with a cluster
of its own beside the first. Its client and model were written from the documents, and ran, before their author read the Rust
to [review the project's own tests](../measurements/bugs-found.md#the-dispute-and-exit-tests-read-by-someone-who-did-not-write-them). The fault that
forbids a leader's writes, and the demands about new parties, came from that reading.

- **Break the archive before the kill.** A top-up must be spent and yet in no root. A kill at a lucky moment gives that only
  sometimes, and a cut from the ledger never, since the hub must hear of the top-up. With no archive it reads blocks and posts nothing.
- **Lose one hub each way.** Silence never leaves a root pending, nor a hub that serves after its freeze. A missed demand at a hub
  that has lost the ledger gives both, if the lease is longer than the deadline.
- **Play liars too.** A false challenge that fails proves little if our challenges are malformed. Seven true ones must succeed.
- **Hold a leader's fault until it gives way.** Our first version cut it off for 24 s, and a demand allows 38. A leader that never gave way would have passed.
- **One checker for both records.** So the hub that dies is also held to every promise about receipts and roots.

**The documents were nearly enough.** In the first whole run, 1,397 transactions were sent, and every payout, deadline, freeze and
block of finality was as the model had it. 52 outcomes differed, all of them refusals, for three reasons: the page did not say which failure each
action gives, or in what order. It now does, and that table was completed from the source, so there the check only guards against change.
Nor did it say where presented receipts and refunds are counted, or that a frozen hub refuses the retry of a voucher that it had receipted.

**Can it fail?** 23 more doctored records are each objected to, on every run. Eight bugs planted in the Rust were each caught, with seed 51,
and the same build without them passed. It also showed [one real bug](../measurements/bugs-found.md#a-leader-that-could-not-write-the-archive-stayed-on).

| Seed | Build | Result | Longest wait with a majority up |
|---|---|---|---|
| 1, exits alone | release, a3e722b | the gaps in the documents above; all else kept | 2.5 s |
| 50, both stories | the same | all kept, in 146 s | 3.3 and 2.8 s |
| 51, exits alone | debug, with the fix, beside nine broken clusters | all kept | 5.0 s |
| 52, both | debug, 20f89fd, with the archive's second format | all kept, in 178 s | 3.5 and 3.6 s |
| 53, both, on two cores | the same | all kept, in 191 s | 4.0 and 3.0 s |

The reader of the second format was again written from the document, and worked at the first try. Hubs are told to remove all that they may, and
a frozen root is read once more from scratch. On two cores
the first story's recorder was kept waiting for 62 s in all and 2.5 s at worst, and its flood filled a block only to 5,645.

## After the changes for speed and fairness

Someone who wrote none of it ran `.ci/run` once at b88d554, on a fresh Zen 3 of 32 cores. That commit has `HoldBack`, checker threads,
paced catching up, the ledger's grace and the archive's second format.

| Part | Result |
|---|---|
| This check, debug: faults with seed 2880285913, exits with 1572797788 | all kept, in 155 s. The longest waits were not noted |
| The simulation's seeds, the planted bugs, S3, interop | passed |
| The other Rust tests | **one failed,** and Cargo ran no test program after that one |

The whole took 615 s. The failure was `only_a_fellow_member_with_a_sound_frame_is_answered`. It spells out a replica's greeting
byte by byte, and still said version 1 after 128deb3 had raised that to 2, so the replica was right to hang up. It was not run again as it stood.
Its greeting now says 2. Someone who did not make that change read it: the six cases and their verdicts are as they were.

The list of promises was then read against the documents, and gained rows 56 to 60, none of which this check covers. The gap that
matters most is 56: neither this check nor the simulation has a payer held back while a replica fails. And `guarantees.md` still promised 10 s without saying that
runs at the full rate had missed it. It now does.

## After the last change to the code, at 4d721cb

A release build, with seeds 1626144131 for faults and 2241896119 for exits. Every promise was kept, and the longest waits with a majority up were 2.6 and 3.4 s.

The run still **failed**, in the checker's test of itself. One doctored record hides every answer to a demand. The model then worked out a leaf
below zero, and the check crashed on that before it could object to the missing answers. It now looks for missing answers first, and makes the same
two tests of a real record. On that same record, every doctored copy is now caught.
Someone who did not make that change read it and ran each case: it is as strict, and the leaf below zero came from the doctoring alone.

## Spaced roots, paid grace and stretched deadlines, at e8374b9

Someone who wrote none of those rules read the documents again, and the list of promises gained rows 61 to 70.

**Their author had edited this check.** The edits follow the new formats, and ease no limit, fault or load: `root_gap` 0 is the pace that
both stories always had. But they left two things unchecked. The archive's `crown` was read and thrown away; it must now be empty, as it is for providers
this small. And the model knew nothing of `root_gap`, grace or a stretch, which were the newest rules about money.

**So there is a third story,** `run --floods`. To give the other two a gap would have thinned their roots, and so eased them. It takes 160 s,
which `./check` does not have, so it is run by hand. About 1,070 paid demands are offered at once, and the hub must answer the 512 that get in while it fails over.

All but the last are debug builds, with stolen CPU under 0.01%. The last repeats the check after one more change to the code, with 1.5% stolen. No sync was slow in any run.

| Commit | Story | Seeds | Longest wait with a majority up | Result |
|---|---|---|---|---|
| b67da34 | faults, exits | 865210754, 890240207 | 2.3 and 3.3 s | all kept, before any change to the check |
| | floods, first draft | 1922852744 | 3.0 s | all kept, but it proved little |
| | floods | 2761579871 | 2.9 s | **failed:** 124 outcomes and 163 reads differed from the model |
| e8374b9, on 12 cores | faults, exits | 972434866, 4072348359 | 2.2 and 2.7 s | all kept |
| | faults, exits | 3765214724, 1146938020 | 3.1 and 2.9 s | all kept |
| | floods | 3664343907 | 2.4 s | all kept |
| e5eb215, a release build | faults, exits | 2958115929, 741216262 | 2.4 and 2.5 s | all kept, in 151 s. The floods were not repeated |

**The first draft passed because it hardly tried.** Its attacker waits for a final root, and the flood came first and held that root back. So only one demand
was stretched. The flood now comes later, and a run fails unless it sees five different stretches.

**The failure was a sentence of the protocol.** It gave grace to the windows that are open when a demand is turned away. The ledger also gives it to a root
posted afterwards: in block 18 it took a demand on a root of block 14, with `finality` 3 and grace from 13. R15 says what the ledger does, and the two differ only
if `finality` is under 32. No payout was wrong. The page and one clause of the model were changed, and the seed was not run again: that same record then passed every check,
with stretches from 1 to 12 and every deadline exact. Someone who did not make the change checked it. The clause was fitted to the source, so there the check only guards against change.

**Still not tried on real processes:** a grace that is renewed, a full lane for presenting, a crown that is not empty, and faults at the full rate.

## After the changes to the gate, the checkers and a link's pace, at 461bc6a

Someone who wrote none of them [reviewed the changed tests](../measurements/bugs-found.md#a-review-of-those-tests-by-someone-who-did-not-write-them) and read the documents again.
The list of promises gained rows 71 and 72, neither of which this check covers. No check, limit, fault or load was changed. Each row is one run, with a release build.

| Commit | Story | Seeds | Stolen CPU | Longest wait with a majority up | Result |
|---|---|---|---|---|---|
| 461bc6a | faults, exits | 2922876734, 2109682145 | 25% | 2.8 and 3.2 s | all kept, in 164 s: 72,756 submissions and 79 faults |
| | floods | 8370061 | 2.6% | 2.5 s | **failed:** three roots were taken that the model refused. The other 31 checks held |
| 8283f06, with the fix | floods | 8370061 | 26% | 2.9 s | all kept |
| | faults, exits | 3912140295, 4119710022 | 28% | 3.1 and 2.9 s | all kept, in 166 s: 76,042 submissions and 75 faults |
| | floods | 678341546 | 9% | 3.2 s | all kept |

**The failure was the ledger's:** [a hold ended one block early](../measurements/bugs-found.md#a-demands-hold-on-the-distance-between-roots-ended-a-block-early). It was traced in the record, and the seed was not run again until the ledger was fixed.
A copy of the model with that same slip accepts the whole record, so nothing else differed. The model itself stays as it was: the protocol has roots become final after a block's last transaction, so until then they are held.

**The later runs do not prove the fix.** A seed does not pick the timing, and in neither did the hub offer an early root in the last block of its last hold.
`the_wide_gap_lasts_through_the_last_block_of_a_hold` does just that.

This check reaches neither the gate nor the Rust link's pace, and its checkpoints are too small to be dropped from the page cache.

## After the starved leader and the quicker resend, at a74d749

Someone who wrote none of the changes since 1a7adde read them, and the list of promises gained rows 73 and 74, neither of which this check covers.
No check, limit, fault or load was changed. Each row is one run, with a release build, and the floods ran beside the other two stories. No sync was slow.

| Commit | Story | Seeds | Stolen CPU | Longest wait with a majority up | Result |
|---|---|---|---|---|---|
| a74d749 | faults, exits | 663003731, 1135396974 | 3.3% | 2.9 and 3.2 s | all kept, in 169 s: 79,531 submissions and 85 faults |
| | floods | 89010899 | 3.1% | 3.2 s | all kept |
| a74d749, told that it is starved | faults, exits | 1802186811, 3551367649 | 3.8% | 2.8 and 3.3 s | all kept, in 172 s: 81,810 submissions and 90 faults |
| | floods | 1814177991 | 3.8% | 2.5 s | all kept |

**No leader was starved in the first two runs,** since all share one host. So in the last two a preloaded library, which is not kept, told each node
at random that 0 or 60% of each spell was stolen. Leaders then asked to hand over 9, 9 and 6 times, amid the other faults. Loopback loses no packet, so no run tries the quicker resend, and none uses the Rust link's pace.

**The changed tests are as strict as they were.** Those of the host, the ledger and S3 differ only in how they find a port. The stranger's greeting differs only in its version, and the pace's old table
has the same rows. The group's made-up machine passes everything to the real one, but for stolen time, which is zero unless a test says so.
The simulation keeps its dice and limits, but a machine that stalls now gives up the lead, so old seeds may play out differently. That reader ran neither it nor the Rust tests.

**Reading found no wrong answer, loss or panic, but three needless or harmful handovers.** None was reproduced.

- The successor may be one that cannot reach the ledger or the archive, even one that has just stepped aside for that. Nobody then posts or answers for 16 s.
  That is far inside the default `answer` of 150 blocks, but it is the whole of the least that is allowed, 8.
- A replica reports nothing stolen for its first 5 s. So where all lose more than a tenth, the leader hands over to whichever has just restarted.
- A failed read of the stolen time counts as zero, so the next spell is charged with all that was stolen since the machine started.

## After the fixes to that handover, at de57eb3

Someone who wrote none of [the fixes](starved-leader.md#what-review-found) read them and the documents. Row 73 gained the terms for a successor, and no other promise changed.
No check, limit, fault or load was changed. Each row is one run, with a release build, and all four ran side by side. No sync was slow.

| Commit | Story | Seeds | Stolen CPU | Longest wait with a majority up | Result |
|---|---|---|---|---|---|
| de57eb3 | faults, exits | 96492754, 2028465871 | 0.2% | 2.2 and 2.8 s | all kept, in 152 s: 90,324 submissions and 83 faults |
| | floods | 2870023450 | 0.2% | 2.7 s | all kept |
| de57eb3, told that it is starved | faults, exits | 4213322038, 1182675843 | 0.1% | 2.9 and 2.5 s | all kept, in 147 s: 93,370 submissions and 92 faults |
| | floods | 118882089 | 0.1% | 2.6 s | all kept |

The last two had made-up figures as before, and now one reading in ten also failed. Leaders asked to hand over 4, 9 and 3 times, 12 of them at hubs. Nothing checked to whom.

**The three findings are fixed,** and one pass now names at most one successor. Reading found no wrong answer, loss or panic, and a request to step aside is never put off.

**The changed tests are as strict as they were.** The table keeps its eight rows and their results, and gains three. The group's test has every replica volunteer, so the leader must still pick the one that is fed.
The made-up machines give the same figures, and the stranger's greeting differs only in its version. That reader ran neither the Rust tests nor the simulation.

**What is left costs only time.** None of it was reproduced.

- **A failed write is remembered too long.** Only a later write clears it, and only a leader writes. While the archive is down for all, the lead goes round, and each replica fails in turn.
  Once it is back, none of those followers volunteers until it has led again or restarted, so a starved leader stays.
- **No test checks when a hub's replica volunteers.** The tests above are told who does, and the simulation does not judge it.
- A follower only reads the archive, and a missing object counts as an answer. So one that cannot write there still volunteers until it has led and failed, and again after a restart. No root is then posted for 16 s.
- A leader with a slow disk, or one that is stopped, still takes no notice of who volunteers, and may pick one that is cut off.
- A starved leader's tenure starts again and doubles even when its handover is left out, for another within the last second. If that other fails, it waits a whole tenure more.

**Repeated after the last fix, at f73be4a,** by someone who did not write it. No check, limit, fault or load was changed. Each row is one run, with a release build, and they ran side by side.
No sync was slow and no figures were made up, so only stopped leaders tried the new choice of a successor. Nothing checked whom they chose.

| Commit | Story | Seeds | Stolen CPU | Longest wait with a majority up | Result |
|---|---|---|---|---|---|
| f73be4a | faults, exits | 1667870803, 1454654587 | 0.3% | 3.0 and 2.9 s | all kept, in 149 s: 78,470 submissions and 82 faults |
| | floods | 3146237448 | 0.3% | 2.8 s | all kept |

Reading found no wrong answer, loss or panic. The successor's table is as strict: each of its four rows is still there in substance, with its result, and three are new. That reader ran neither the Rust tests nor the simulation.

- **Fixed, the fourth finding:** a leader that stops or has a slow disk now prefers a volunteer. A prompt disk still counts for more, and with no volunteer it hands over all the same.
- **Mostly fixed, the second:** `a_replica_volunteers_only_while_it_could_settle` would fail, by reading, if the loop lost its timeout, ignored either condition or never changed its mind.
  It is given a made-up `touch` and flag. So no test checks that the real one asks both the ledger and the archive, that a failed write sets the flag, or that the answer reaches the replica.
- **The first, third and fifth stand.** A replica that remembers a failed write too long is now also passed over by a leader that stops.
- **New, and not reproduced:** volunteering counts for more than the longest log, so a volunteer that serves but is behind is chosen before a level follower that does not volunteer.
  If it cannot catch up in time, the handover becomes an ordinary election. That costs only time.

## After certified roots

Certified roots replaced demands and the archive, and the restart barrier and the choice of a leader changed. Someone who wrote none of that
ported the client and the checker from the documents. The Rust was read for the nodes' settings, the odd signatures, the fault layer's file, and the storm below.

**What went.** The story of floods, the archive's reader, the seven lying hubs, and the checks of demands, finality and the bond went with their rules.
The fault that forbade a leader to write the archive became a second cut from the ledger. Every other fault, load, limit and wait is as it was, except that hub 2 is now
frozen by its owner after 24 s, where it used to miss a demand after 38 s.

**What came.** Validators fail all through the first two stories, and a thief with a hot key offers them false roots. A third story, `upkeep.py`, has two validators away at once,
a replacement, allowances, a retirement, damaged files and sick leaders. It has a cluster of its own for two reasons. A leader that is wrongly deposed shows only
at a hub that has no other fault. And with the first story's lease of 30 s, two absent validators and an absent ledger could rightly stop receipts, which would have needed a new excuse.
The client now signs and verifies by ZIP-215 in plain Python, because no library makes the odd signatures. The checker used to list them as not checked.

### What it found

**A connection storm between replicas, which outlived its cause.** A late call was hedged on up to eight new connections, and the losers were dropped. All links of a cluster pass through one relay process.
In the first run the machine's load average was near 190, the relay fell behind, and so every call was late. The hedges then kept the relay behind:
it reached its limit of 20,000 descriptors, and all three groups had no leader until the run was stopped half a minute later. In the third story's cluster, a black hole at one replica of one hub
took the leaders of both hubs and the ledger for 8 s, until that fault ended. That stayed just under the 10 s, so no check objected, and only the printed longest wait showed it.

It would have been easy to call that a starved machine, or a weak relay. But the recorder was never more than 0.4 s late, the machine had idle cores, and the relay used a whole one.
A firewall or a NAT that all replicas share would behave alike. Two cures were considered:

| Cure | |
|---|---|
| A budget that successes refill, as in gRPC | It is empty after a peer's pause, and refills only once calls succeed, which is when hedges are no longer needed. Not built |
| A token bucket for each peer: at first 32 at once, then 4 a second | Chosen, since it bounds the extra connections whatever the cause |

With the bucket and the same seeds, the first story's relay held under 800 descriptors, and the black hole troubled no other group. But the machine was less loaded by then.
So the first story's cluster was started idle, and its relay was stopped for 170 ms of every 200, for 5 s. It holds about 450 descriptors at rest.

| Program | Runs | The relay's descriptors at the peak | Time until all groups served again |
|---|---|---|---|
| No budget | 3 | 19,674 to 20,000, its limit | not within 15 s |
| 32 at once, then 4 a second | 5 | 3,055 to 4,233 | 0.9 to 2.7 s |
| The same, and none for 0.5 s after a late answer | 2 | 3,514 and 3,784 | 2.5 and 2.6 s |
| 8 at once, then 4 a second (kept) | 2 | 2,303 and 2,694 | 1.6 and 2.2 s |
| No hedging at all | 2 | 489 | 0.1 s |

So the budget ends the storm, and `a_silent_peer_gets_only_the_budget_of_extra_attempts` pins it. With a burst of 8, the simulation's gray story passed 96 seeds of 96, with half of all connections dead 18 times.
**But hedging still makes congestion worse.** Pausing after a late answer did not help, probably because the first wave of hedges comes before any late answer does.
An idea that was not tried is to hedge only while another connection to that peer answers promptly, which tells a dead path from a slow one.

**A ledger replica can say `CannotPayFee` to a sender that has just been funded,** if the client saw that block at another replica. Nothing is lost, and to confirm each such
rejection with the leader would let junk cost the ledger a round trip. So the protocol document now says so. The new check had demanded more than any document promised.
It now requires the rejection to be true as of a block that the same connection has shown.

**Documents.** Two protocol pages said version 1, while hubs and validators speak 2. The example of the fault layer's file lacked four new fields, and such a file was ignored in silence. Fields are now optional.

**Mistakes in the ported test,** each confirmed from the record:

- Hub 2 was frozen at once, and its last receipts were presented 50 s later, when the window had closed. The old story froze it late enough, and the new one does again.
- An account was opened between "load began" and the first voucher, and that counted as 7 s of an outage. It is now opened before.
- The check that roots go first counted the failed post of a frozen hub, which has no class of its own.
- The fault that damages a checkpoint came before a young group had written one. It now waits for the file.

### The runs

Debug builds, on a machine that others kept at a load average of 50 to 190.

| Program | Story | Seed | Longest wait with a majority up | Result |
|---|---|---|---|---|
| Before the budget | faults | 2925855105 | | the storm; stopped |
| | exits | 20699119 | 10.5 s | the three mistakes above |
| | upkeep | 4044018199 | 9.4 s | the storm, and `CannotPayFee` |
| With it | faults | 2925855105 | 3.6 s | all kept: 73,728 submissions, 48 faults |
| | exits | 20699119 | 2.8 s | all kept: 18,011 submissions, 60 faults |
| | upkeep | 4044018199 | 4.0 s | `CannotPayFee`; all kept by the corrected check |
| With hung disks too | all three | 3758719480, 2191289089, 1580492592 | 2.4, 2.7 and 4.0 s | all kept, in 150 s: 122,677 submissions, 127 faults |
| fefd509 | exits | 769839448 | 3.0 s | all kept |
| | upkeep | 2464917624 | 3.5 s | broke off for want of a checkpoint; all kept once the fault waited |
| | faults | 2056373686 | **13.3 s** | **the 10 s were broken;** every answer was right |
| A burst of 8 | faults | 2056373686 | | void: two paused nodes died of SIGHUP when the shell that had started the run ended |
| | faults | 2056373686 | 3.6 s | all kept, with the recorder kept waiting for 13 s in all |

The third story's 4.0 s was its own start: it registered a provider before it began to pay. It no longer does.

**The 13.3 s.** The load average was about 100, and a simulation had just been started on 12 cores. The recorder was kept waiting for 29 s in all, against 2 and 8 s in that story's runs that had passed.
The ledger made no block for 6 s, and hub 1 lost its leader, before any fault had been dealt. So the machine was starved. But by the table above, hedges probably lengthened it, which is why the burst was then cut to 8.
No limit was changed. That seed then passed, but with less starvation, so one pass does not show that this is cured.
