# Fencing a machine that was replaced

## Problem

[The shortcut past the restart barrier](restart-witness.md) added an assumption: a machine that is replaced must be switched off. Otherwise its disk still matches
the record in its memory, and it skips the barrier with an old disk. The first version had caught that case, so the shortcut had made the system less safe.

A review reproduced it. B moves to a new machine, and confirms five commands with A while C is down. A and the new B stop, and the old B and C start.
They elected a leader and served without the five commands.

The earlier entry gave two reasons why peers could not remember this. Both were wrong.

- *"That memory would have to survive their own restarts."* It would if peers had to object. If they have to vouch, forgetting is safe.
- *"In a group of five, the peers that answer may never have met the replacement."* A replacement meets three of its four peers, and a restart needs two of the four.

## Options

Only the last was built. The others were reasoned.

| Option | Verdict |
|---|---|
| The record expires, and every other start waits for that long | It rests on clocks, slows every reboot, and makes a slow restart wait for all peers again. |
| A replacement raises the term, and a restart that sees a higher term waits | Any election would then cost a stopped replica its shortcut. |
| Incarnation numbers in the log | After a loss of power on all replicas there is no leader to commit them. They would also have to go into checkpoints. |
| Ordered numbers on each peer's disk | A peer's disk can be old too, so the numbers would need a barrier of their own. |
| **A random incarnation, which peers keep in memory and vouch for** | Chosen. It needs no disk, no clock and no order. |

The rule is in [`incarnation.rs`](../../crates/platform/replica/src/incarnation.rs). It is a second condition beside the floor, so the barrier and its model are unchanged.

## The model

A second Stateright model drives the real rule, with 1,120,712 states for three replicas and 536,282 for five. Five replicas get two moves, and no delayed introductions.
It finds four planted mistakes. Two of them are simpler rules that look sound:

- **It is not enough that the peers know the replica that resumes.** With five, A and then B are replaced, and E misses both. The old A and E then both vouch for the old B.
  So the majority must all know each other.
- **An introduction must be a compare-and-swap.** Otherwise one from the old machine, delayed in the network, undoes the replacement's.

Its first run also failed on the real rule, because the model applied assumption A2 only when a replica was replaced, and not when an old machine returned.
That trace had two of three replicas on old or empty disks at once, which the barrier never covered.

## The price

- An ordinary restart waits for one poll of a majority, where it used to start Raft at once. It could not have served without them anyway.
- A replica that takes its floor from the leader must now also reach a majority's worth of its peers. In a group of three, that is both.
- A peer that was rebooted while a replica was down cannot vouch for it. With five, and two others down, that replica then waits.

The simulation does not move replicas between machines. The model and one test on real sockets cover that.

## Two clusters with the same keys

The independent check, given `--seed`, makes some of the same keys in its three clusters. They overwrote each other's records, so a plain restart waited for 12.4 s.
No answer was wrong. The record's name now depends on the replica's address too.
