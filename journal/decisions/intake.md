# Intake: one pipeline a thread, answers in order

## Problem

Most of a hub's work is sockets and signatures, not decisions. It has to be spread over every core of
every replica, and yet one pair's vouchers must not overtake each other: a voucher that is overtaken is
refused as superseded, and its provider waits in vain.

## Choices

**A thread does everything for its own connections.** The usual shape is a pool of readers, a pool of
verifiers and a pool of writers. It balances better, but costs two more hand-overs between threads for
each batch, and needs sequence numbers to put batches back in order. With one pipeline a thread, order
is free. The price: one connection can use no more than one core. (Later,
[checkers](../measurements/tail.md#what-we-tried) took the signatures off that core.)

**Answers come in the order of submission.** So they carry no id, and neither side keeps a map. It also
means that a forgery's refusal waits behind the vouchers before it, and that the hub cannot hold an early
voucher (R5) without holding up the rest. The hub refuses it as `Early`, and the client library holds it.

**The log keeps order across a change of leader.** If a forwarded batch could be lost while the next
got through, the client's resend would arrive too late. Lanes (see the entry on them) rule that out. A
client that moves to another replica resends from its oldest unanswered voucher. Two copies of a
sequence, each in order, cannot overtake each other however they interleave.

**A flood is not read, instead of being refused.** Senders take turns, and one that is owed too many
answers is told to slow down and left in its socket. Refusing single vouchers would reorder pairs.

**A connection's receipts share a proof.** The plan was a path and a signature for each receipt. Since a
connection's statements lie side by side in their group, one range proof covers them all: a run of 64
needs no hashes at all where 64 paths would need 384. A single receipt is a run of one, so there is still
only one algorithm.

**An unknown account goes through the log.** A replica that lags has no key to check the voucher with.
It sends a marker instead, and the state machine answers `UnknownAccount` or `Again`.
