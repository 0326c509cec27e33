# Followers send their commands straight to each other

## Problem

A hub on separate machines stopped at its leader's network, with two thirds of its cores idle. The leader sent 165 bytes for a receipt, and each follower under half of that.
[Leaving out what a follower had forwarded](zones.md) still left the leader four thirds of the log to send. If each replica sends its own third to both peers, each sends two thirds, and the total is the same.

A first trial did that, and a paused follower then caused waits of 3.3 s that lasted. It waited for the link to the third replica, and never dialled it again. So this design began from the faults.

## What stays as it was

The leader still receives every piece, and Raft still sees whole entries. An append only names the pieces that its receiver has, each with a checksum, and the receiver rebuilds the entry before Raft sees it.
So commits, the log, elections and the restart barrier know nothing of copies. Without any, the group works as before.

## Options

**When may the leader name a piece?**

| Option | |
|---|---|
| Once the receiver has said that it has it | Not built. Nothing would ever be missed, but it takes a message for each piece, and either entries wait for those or the newest pieces go whole |
| **Once its origin has queued it on an open link** | Chosen. A copy has one hop where the name has two, so it is nearly always first |

**What if it has not come?**

| Option | |
|---|---|
| Fetch it from the leader | Not built. Every append on its way may name more that are missing, so that is a round trip for each, and a second protocol |
| **Wait a heartbeat and a round trip, and hang up** | Chosen. Hanging up was already the answer to a name that cannot be resolved, and Raft then sends the entries whole |

**Who decides that copies are worth sending?** The leader alone, from reports that it already had (`net::partners`).

| Fault | What happens |
|---|---|
| A follower is paused or dead | Its link has no room, so copies skip it at once. Its report goes stale, and the link is dropped |
| It returns, far behind | It is sent no copies until it serves. They would only halve its link |
| An origin dies between its two writes | The copy is written first |
| Two followers are cut apart | Both wait once, for about 50 ms. A pause follows, and then the probes keep them apart |
| Their link is dead, and new ones would work | The pause makes the origin drop it. If that recurs, pauses double, up to 64 s |
| A follower's link carries its commands once, but not twice | Both streams are equally slow, so nothing is missed. But its commands turn late, which begins a pause too |
| The leader's link is narrow | Commands turn late, so copies stop. The duty `send` and the test of the followers' links then meet the traffic for which they were made |

We feared that stopping copies when commands are late could trap a hub whose leader needs them. It should not: a hub keeps only some tens of thousands of vouchers in flight, so they are late only below about 100,000 a second. That is reasoned, and was not run on narrow links.

**Small pieces are not copied.** A copy costs a message and a wake-up, and a quiet hub has a piece for each voucher or two. The limit is 1 KiB, about 12 vouchers.
At 100,000 a second over 100 connections many pieces are below it, and the busiest replica sent 101 to 109 bytes.

## Measured

Three replicas and their generator shared four cores of a busy Xeon, so waits and CPU are rough. Bytes are exact, and include answers to clients.
[The switches](../trials/copies-and-cadence-switches.patch) gave both sides from one build. **Nothing ran at full size, or on separate machines.**

| At 150,000 a second, one run each | Busiest replica's bytes | Between replicas | Raft threads' cores | The fullest of them |
|---|---|---|---|---|
| The short record alone | 138 | 172 | 0.65 | 0.27 |
| With copies | 78 | 173 | 0.68 | 0.25 |

One more run with copies, on starved cores, gave 93. The floor for even load is 55 and a third of the answers.

These are the longest waits in ms, before and after all of this round's changes to the replica, one run each. No run broke a promise or left a voucher unserved.
The first three are the project's workloads with their own faults and times, at 20,000 a second with 50,000 resident pairs. Pieces were copied from 200 bytes there, so that copies were in play.

| `failover.toml` | Before | After | `gray.toml` | Before | After |
|---|---|---|---|---|---|
| The leader is killed | 698 | 677 | Deaf | 1,150 | 1,086 |
| Paused | 1,116 | 1,104 | An MTU hole | 821 | 875 |
| Isolated | 692 | 780 | Half of its flows | 1,073 | 1,055 |
| A slow disk | 344 | 254 | A hung disk | 106 | 130 |
| A follower is wiped | 609 | 573 | A follower is killed | 505 | 628 |
| The leader is rewound | 660 | 678 | And then the leader | 2,554 | 2,690 |

In `lagging-follower.toml` the pause cost 1,030 and 1,090, and the leader's death 1,482 and 1,073.

| A follower is | At 20,000: before | After | At 120,000, with the usual limit: before | After |
|---|---|---|---|---|
| Paused for 3 s | 1,064 | 1,059 | 1,142 | 1,184 |
| Paused for 0.3 s | 391 | 356 | 423 | 369 |
| Killed | 163 | 145 | 260 | 236 |
| Isolated | 487 | 452 | 446 | 446 |
| Losing half of its flows | 1,152 | 1,299 | 1,584 | 1,200 |
| Behind an MTU hole | 612 | 534 | 926 | 872 |

With replicas 20 ms apart, three logged runs missed no copy. A fourth, which kept no log, had one wait of 1.0 s that we cannot explain. The host was taking up to three cores at the time.

## Tests

`tests/group/copies.rs` runs in simulated time. We saw its tests fail without copies, without the limit on the wait, without the rule for late commands, and without the pause after a broken link.
The last passed at first, since probes end a long cut anyway, so a test of a short cut was added. The simulation draws tiny limits for a copy, and must both share pieces and miss some.

**One test was wrong at first.** It expected copies to resume 2 s after a follower's return. That follower's idle link to the leader had died in silence, as it always could, so its first commands were late and earned a pause. The test now allows 4 s.

Two older tests of a narrow leader put all clients at one follower, and can now pass without a handover, since that leader has nothing to send. Two new ones demand it: one with clients everywhere, and one with commands too small to copy.

## What is left

- **Encryption and copying stay on Raft's thread.** A thread for the wire would add two wake-ups to each message, and most of Raft's cost is already [wake-ups](wake-ups.md#later-one-timetable-and-a-gap-at-moderate-loads). With copies and the short record, the leader's thread sends 55 bytes for a receipt where it sent 143. It was 71% full at 1.43 million a second before, and has not been timed there since.
- An entry is still joined once at the leader and once at each follower. All of Raft's copying was 2% of a hub.
- A follower whose link is too narrow for copies has late commands for a moment after each pause. It had none before.
- With a follower down, the leader sends the other one everything, its own commands included, as before.
- A second reader found no fault of safety, and three that cost time. None is fixed:
  - An origin that dies with a copy still in its queue holds the only other follower of three for about 50 ms. Writing the copy first makes that rare, and not impossible.
  - The wait for a copy is in real time. A follower whose thread was stalled can give up on one that is in its socket, and so earn a pause. That may be why the run on starved cores gave 93 bytes.
  - A replica that leads again may begin with a pause that is left from its last tenure.
