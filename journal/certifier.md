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
