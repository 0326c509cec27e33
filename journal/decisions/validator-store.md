# A validator's store, and how it is refilled

## Problem

If no validator holds a frozen hub's newest root, its whole pool is locked. So a validator must not sign
before the leaves are durable, must never sign two roots for one epoch, and must get back whatever it
loses with no operator. A refill of 50 million pairs takes longer than an epoch, and the slowest of four
validators may miss a root at any time, since roots land with three signatures.

The options below were reasoned through and not built, since they differ in what can go wrong.

## The store

1. **The hub's old archive format.** It rewrote a sixteenth of the providers each epoch, and stored the
   tops of trees so that a client could build one proof from a few objects. A validator has its trees in
   memory, so none of that was needed, and it could not say what had changed since a given epoch.
2. **An embedded database.** It would not run on S3, or on the simulator's disk.
3. **Immutable records: a checkpoint, and then each epoch's changes.**

We chose the third. A record's name carries its root's id, and so the record for the next epoch is also
the note that this root was signed. There is no second file that could disagree with it. The validator
commits to a root in memory before it writes, so a write that fails but later turns out to have reached
the disk cannot lead to a second signature.

Memory is the working copy. The validator lists its store before every signature and every 5 s, reads
back one object each time it does so at rest, and writes again whatever is missing or damaged. It deletes an
object only while the store adds up to the root that it holds, and never one of a later epoch, since that
may be the only copy of something that it could not read.

## Refills

The design handed to us had the source keep a root, and the changes since, until a refill was done. That
is a session for each receiver, which a lying one could hold open. We found that none is needed:

- Leaves only rise, so a receiver keeps the highest value of each. A whole root, a list of changes and
  any mixture of them are then the same message.
- Each refill ends at some root on the ledger, and is checked against it. If that is no longer the
  newest, the receiver asks again for the changes since.
- A checkpoint is written once the changes since the last have outgrown it, and those changes are kept
  until the checkpoint after that. So the source always has about a checkpoint's worth of recent
  changes, which is 30 epochs at 50 million pairs.

A validator that missed one root fetches 10 MiB of totals from a peer, where the hub would have sent
84 MiB with signatures. The hub is the last resort, and pushes over the connection that it already
makes, so it needs no listener for validators.

At 50 million pairs a restart from the store took 18.5 core-seconds, and a refill 16.8 with its source.
Their wall times were 28 s and 24 s, in one run each at a load average of 87, so those say little.

## What we got wrong

**We first let the hub refill a validator only after every peer had failed.** The simulator showed that
peers which are dead, empty or stalling can take over a minute to fail one after another. The hub is now
also welcome once no peer has sent leaves for 3 s.

**We first called a validator faulty only if its store was empty, or lacked the ledger's newest root.**
A store rewound to earlier in the same epoch passed both tests, and we wrote that down as a limit. But it
is the case that matters most. A thief who holds back a certified root makes that epoch last, so any
backup from then on is from the same epoch, and restoring each signer in turn would erase the root while
all looked healthy. Now a validator is faulty after every start until the next root, unless its store has
the leaves of the one root that it could have signed. That costs one epoch of unreadiness for each restart,
and at a hub that has stopped it lasts until the freeze.

## A bucket that gives nothing back, or lists in no order

Both were found by reading S3's reference against the code, and shown with a mock bucket, four validators and three hubs over 22 roots.

| The bucket | What happened |
|---|---|
| Refused every read | `/readyz` was 200 in 120 of 120 polls, and every root was signed. The scrub forgot each record, and writing it again counted as success. After a restart no validator gave a proof |
| Listed in no order | The listing stopped at another hub's first name. It wrote 350 checkpoints against 136, and after a restart some hub's newest root was loaded by nobody |
| Lacked DeleteObjects | Nothing was deleted: 276 objects against 68 |

For reads we weighed these, and built only the last:

| Option | Why not |
|---|---|
| Report the scrub's last error | It would still sign, and one bad sector would make it a fault although the next write mends that |
| Read back a part of every record | One more read on the path of every root. While reads fail, each root leaves a part behind that nothing may delete |
| Keep a small object, and read it before every signature | One more read for every root, and a new object in the stored format |
| **Write a small object and read it back, but only while no read has succeeded since the start or since the last failure** | A sound store pays once. A store that turns unreadable is noticed by the scrub, after the next root or within 5 s, and a root can be signed meanwhile |

A listing now asks the bucket for the hub's prefix, reads every page and sorts. To list the whole folder would be simpler, but each hub would then read all hubs' names before each signature.
Only a directory bucket is listed whole, since it takes no other prefix.
