# Changing a group's members, and the machine that does not return

## Problem

The members were a list in each replica's file, fixed for the group's life. To go from three replicas to five, or to a new address, meant retiring the hub or stopping all of it.
And with one of five down, a power cut of a second on the other four stopped the hub until the fifth came back, which was 31 s in an earlier measurement.

Raft has a known answer to the first. Ours is harder, because the [restart barrier](restart-gate.md) polls "all other members", and an old disk is wrong about who those are.

## Options

Only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| How voters change | One at a time | Joint consensus. It would go from three to five in one change, but digests, roots, elections, the barrier and the fence would each need two quorums. Four voters are no weaker than three |
| How a command arrives | At the port for peers, under that replica's own key | A query in the hub's protocol. That needs a serving hub, which a group at the barrier is not, and the ledger would need its own |
| Whom the barrier polls | The members by the most recent log that answers | The union of all logs' members. A dead machine that was removed would be awaited for as long as any old disk named it |
| Whether a learner serves | Yes, once a majority of voters has its results | A second notion of "caught up", only for promotion |

## What we got wrong

**Waiting for learners.** A promotion may reach only the learner before the leader loses power. That replica then collects votes while all others take it for a learner, so the first version polled learners too.
Two of the simulation's first 20 seeds stopped for good: the power failed just after an `add`, and all waited for a machine that had never been started.
There is now a third role, *staging*, which a replica holds for one entry before and after it is a voter. The barrier waits for staging members, and not for learners.

**Letting a demoted replica stand.** openraft allows it until the demotion is committed, since that replica's log may be needed. We reasoned that this was safe, and the model lost an entry.
The demoted replica stands and gets a vote. The voter's disk is rewound. The leader commits the demotion and appends the removal, so the voter no longer polls the candidate, and forgets its vote. Both then lead.
Now a replica never stands once its log has demoted it. So that its log is never needed, it refuses its own demotion until that is committed.

**Declaring a removed member lost.** A check on real processes got a deposit receipted twice. Replica 2 was down while 3 replaced 1. Then 3 was paused, and 0 came back on an old disk on a new machine.
Both 0 and 2 waited for the removed 1, their logs advised `declare-lost`, and they went on as the founders. Their disks cannot show the change, but their files did, since the operator had put the new members there.
A file that is newer than every log in a round now keeps the barrier shut. The model had checked declarations and changes only apart.

We first held that only the operator could know, if no file was updated. But the old disk passed only because its machine was new, and a machine knows that it has no watermark.
While a member is declared lost, such a disk now counts as lost too, so the command is refused. That also covers an old disk beside a member that really is lost.
The price is that containers without the host's `/var/tmp` cannot use the command after a power cut, and must start the member on an empty disk. A machine that is restored whole still passes, which is [a limit](../bugs/replicas/old-disks-on-other-machines.md).
The ledger's list of a hub's addresses is no witness, since the same operator keeps it, and a successor may take over an address.

## Rules that were reasoned, and that no model shows to be needed

- **Going to five voters needs all four.** Otherwise two rewound disks and a founder that missed every change would pass for the whole group of three. A scope from three to five did not finish in the time that we gave it. A test on real sockets plays that case with the rule in force.
- **Half of an even number of voters is too many to lose,** since an entry may be from when there was one voter fewer.
- **A restart skips the barrier only with a majority of both its own membership and the newest.** The model of the fence has no changes of membership.
- **A removed replica that has not heard of it counts as an old disk.** With one rewound disk it is half of a group that no longer exists, and nothing that those two hold can show that.

## The model

Each scope has one election, and no write but the change itself.

| Change | Restarts | States |
|---|---|---|
| Three voters to four | One, of any kind | 97,380 |
| Three to four | Two rewinds | 93,340 |
| Four to three | Two, of any kind | 558,297 |
| Four to five | Two rewinds | 389,918 |

A scope's changes come in a fixed order, so two leaders never propose different ones. That case is openraft's.

## Four of five

No rule without an operator keeps assumption A2. An entry is on A, B and E. E is down, and A and B come back with old disks that look sound. The four then see just what they would after a plain power cut.
The model finds that when one silent peer is taken for lost (`MissesOnePeer`). Such a rule would turn three faults from a wait into a lost receipt.

An operator already had a safe way on, which was to start the missing member on an empty disk. `declare-lost` is that without the machine: the member counts as one lost disk, and the barrier's own limit on those applies.
So it needs no new assumption, and it also helps a group of three. It is kept in memory and dropped when the member answers, so it cannot outlive the outage that it was meant for.

## Under load

In one run of a debug build at 100,000 vouchers a second, with all nodes on 16 cores and a small state, a throw-away driver took a hub from three voters to five in 3.8 s.
No voucher was unserved, and the longest wait was 81 ms. Neither the full rate nor a large state was tried.

## Not built

A group of one cannot grow, since it confirms its own results and syncs its log differently. Nothing replaces a dead voter by itself. The ledger's clients learn its addresses only from their files.
