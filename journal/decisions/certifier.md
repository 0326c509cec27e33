# How a hub gets its roots certified

A root needs three of four validators' signatures. Each validator must first be sent every changed leaf with a voucher:
85 MB for a headline epoch, and 3.5 GB for 50 million new pairs. Intake must not pause for that, one bad validator must not
be felt, and two must depose no leader. These requirements were handed to us, with the advice to spread validators over replicas.

## Who sends, and how the signature reaches the leader

| Option | Why not, or why |
|---|---|
| The leader sends to all four | It would send 340 MB an epoch beside its log. Its copy of a signature may be damaged, and a refusal must be retried from another replica. Not built |
| The leader assigns validators to replicas, and collects their answers | That needs a new call between replicas, with its own timeouts, and a handover whenever the leader changes. Not built |
| **Every replica offers by itself, and signatures go through the log** | There is nothing to hand over, and no new call |

Validator *i* has replica *i* mod *n* as its first sender. The next replica offers one second later, and the next a second after that,
unless the log has the signature by then. A validator takes one offer of a hub at a time and lets the others wait, so a late offer costs
one connection and no leaves. A dead, cut-off or refused sender is replaced with no coordination.

The state machine verifies each signature again before it keeps it. That costs four checks an epoch. A bad signature in the log
would fail every transaction that carried it, and nothing could replace it.

A sender with a slow link would hold a validator's one slot. So it gives up below 100,000 pairs a second, and that limit halves at each try.

## Reading the vouchers

Vouchers are read from the live pair table, 512 in each turn on the state machine's thread, and at most 100 MB/s leave for each validator.
At first each slice was its own round trip between two threads. Fifty million pairs are 98,000 such trips, so half a millisecond for each would
take 49 s of the 90 allowed. A frame's eight slices are now asked for together.

That change rests on this arithmetic, and not on a measurement. We tried to compare the two with seals of 5 million pairs, but the machine had
32 cores and a load average of 80 to 120. Sending took 21 and 47 s with one slice at a time, and 22 to 50 s and 24 s with eight.
The certifier and the validators' workers run at a low priority, so on such a machine they get a few percent of a core each.

| Run, with four validators on the same busy machine | Load average | From the seal to a block | Intake |
|---|---|---|---|
| 200,000 vouchers a second over 2.4 million pairs, 10 s epochs | 56 to 73 | 7.3, 13.2, 4.0 and 4.1 s | Nothing unserved |
| The same, while the machine's disk nearly filled | 72 to 260 | 41 s, and the next root missed the benchmark's deadline of 140 s | Nothing unserved |
| 250,000 a second, 10 million new pairs in one epoch, data in memory | 55 to 85 | 69 s | At least 243,000 receipts in every second after the seal |

We kept no logs of the second run, so starvation is our guess and not a finding. None of these says whether a headline root lands within 10 s
on a machine of its own.

## Giving way

The design let a leader give way to a replica "that has sealed when the leader has not, or that reaches the ledger and a quorum".
With signatures in the log, a leader needs neither its own seal nor any validator. That is fortunate, because the model showed that a
validator that lies only to leaders would depose each in turn. So the hub reports two duties, and both are about the ledger alone:
it answers, and the leader's feed and certified roots move while the ledger does.

## The root before the newest seal

A hub must be able to refill a validator with the ledger's root while its next seal is unposted, even after a restart. It must also
resend exactly the changed leaves, since all 50 million with vouchers would be 3.5 GB.

- We first built a packed list of old and new totals for each seal, to be undone over the newest trees. A refill that outlasts an epoch
  would have had to pin a chain of those lists. The trees then became copy-on-write for the validator's sake. Keeping a root became a clone,
  and the list was deleted before it was committed.
- For restarts, the choice was a new section of the checkpoint with the last seal's old values, or one more value in each row. We chose the row.
  It costs 8 bytes a pair for good (112 to 120), against 8 bytes a *changed* pair until the root lands. But a checkpoint of rows is already
  consistent while they change, and a restore simply yields two seals: everything at the older, and the changes of the newer.

## An idle hub

We built, and removed within minutes, a rule that a hub with no changed leaf seals only 16 times in a lease. It saved 8.64 a day in fees.
But a client learns that its receipts are settled by waiting for a root that has seen a later block, and it would have waited for 225 s.
A provider also could not have told an idle hub from a stuck one. It is in the commit before "Post on the ledger's admitted listener".

## A restored hub

The first version marked itself frozen when it read a root that it had not made. It then told clients to present their receipts on a ledger that
had frozen nothing, and its status showed a healthy leader. Now the state records the foreign root. The hub answers nothing, not even refusals, since
a state that has forgotten receipts can refuse falsely. The process stays up so that its status and health check can say why. If it exited, a
supervisor would restart it in a loop.

## Draining

Draining is a command in the log, so every replica stops at the same voucher, and a restart cannot undo it. A retry still gets its receipt. The
hub goes on sealing afterwards, since withdrawals need roots and silence would let a stranger freeze it first.

## What the simulator found

- **A drain could outlive its query.** An operator asked too early, a failover swallowed the answer, and the proposal was applied seconds later,
  just after the owner had closed the hub. Intake stopped with nobody asking. Now a query that finds the hub open proposes nothing.
- **With every store lost and one validator down, roots waited 13 s more.** Each validator asked its peers in turn, for up to 9 s, before it would take
  the hub's leaves. It now takes them once its peers have been silent for 3 s.
- **One of our own checks was wrong.** It gave every voucher 2.5 s while validators failed, but the library holds an early voucher for 3 s by design.
  It now gives 1 s, and adds the hold only for priced vouchers.
- **A planted bug went unnoticed.** A validator that never refills itself passed the dead hub's story, because the hub came back after its freeze and refilled it.
  The story now keeps that hub from the validators.
