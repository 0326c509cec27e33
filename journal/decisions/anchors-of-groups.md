# Validators keep each group's anchor, and a start asks before Raft

## The problem

A snapshot of a whole machine restores every record by which that machine could know its disk to be old. Five modules dealt with that: one corroboration each for replicas, hubs and the ledger, `contradiction` and `moves`. They asked outside the group only once Raft had elected a leader and replayed the log. So a doubtful disk had already been written to, and each later patch undid a part of that. Five open bugs came from it. What they asked for was also weak: a root is an epoch old, and neither a validator's nor a hub's word could be checked.

## The rule

A group signs an **anchor**, which names a committed entry and [its run](guard-of-commits.md). Its leader gives that to the validators once a second, by compare-and-swap. A start collects anchors from a running majority or from a quorum of validators, and runs Raft only if the newest log that it has heard of holds them all. `anchor::rule::decide` is that decision, for a start and for a running leader alike.

| Option | Why not |
|---|---|
| Each receipt waits for validators | A round trip to another operator, and two absent validators stop payments |
| Receipts need an anchor under 2 s old | The limit would always be 2 s, with the same outage |
| A mere restart serves if nobody answers, as before | The model loses an anchored entry that way, once the machines that a group has left return |
| Count the starting replica in the running majority | The model loses an anchored entry with three replicas, and with five |
| Only validators keep the ledger's anchor | Built first. A review showed that it lost what the old check had: with validators away, a restored ledger served beside a hub that had read later blocks. Hubs now keep it too |
| Hubs stand in only while a set of validators takes no anchor | Built second, so that a sound fleet had no further traffic. The rule for when they were needed had [three faults](../bugs/replicas/hub-restored-with-its-machines.md), and a ledger that was restored with its validators still served. To delete it costs each replica of 16 hubs one connection, and one small file for each block. That file is replaced by a rename, with two syncs on the log's disk, whose effect on the p99 was not measured. A write in place would need two slots, so that a power cut cannot tear the only one |
| The public proof listener carries anchors | A flood could then hold a start back. They use the peer listener, which the ledger must now reach |
| An anchor before each offer of a root | Any replica makes offers, so it needs a call to the leader. A hub still stops at a root that it lacks. Not built |

## What the plan had missed

- **An override must last.** After `member adopt`, a validator that was away, or a liar, still has a validly signed anchor of the abandoned history, and could refuse every later start. So anchors have an era, which an override raises. Any quorum shows the newest era, and earlier ones are void. An adoption voids only what has been found lacking, so one that was given for silence does not cover a later objection.
- **A founding cannot wait for validators,** which get their folders only once the ledger has its id. So a start waits only for validators that have signed a root. Others may still object.
- **A folder with no note of its keepers** (from an earlier release, or never served) starts Raft without asking. Its group answers only once its leader has read and replaced the anchors.
- **A frozen hub must be able to say so,** and it may have been frozen because its validators are gone. The independent check found one that waited for them for ever. A waiting hub now reads the ledger, and starts if it is frozen there. It answers only once its own state has the freeze.
- **An operator's word must count at any replica.** Once two disks of three are known to be old, the third waits at its barrier and never asks. `member adopt` there voided nothing. It now voids what its peers were refused for.
- **A refused disk must not count as intact.** At first a refusal left no trace. A test put the newest disks of a refused hub back one at a time. The first was a follower's, which held the anchor and lacked the last commit. The two old disks made a majority with it, the hub served, and the other two newest disks were then of another history. A replica that is refused after hearing all its peers now reports its disk as old, so the barrier waits for a majority of others. That is kept only in memory.

## A start reads its keepers beside its polls

Each try at a start used to poll the peers, then dial every keeper, and wait for all of them. A reading found three faults in that order.

- A validator that hung kept the try open for 5 s. Meanwhile nobody asked again a validator that had been away, or a peer that now made a running majority.
- A replica that stalled between the two steps could be shown an anchor that its peers had committed since. It was refused until its next try, and told its operator that its disk was old.
- Once most disks counted as old, the barrier never asked again.

Now `anchor::readings` reads every keeper four times a second for as long as the start lasts, and a try only judges what has been read. An objection is noted only if it was read before that try's polls. A reading counts until its keeper has been silent for 15 s. That is safe, since it was taken after this start began, and the leader swaps every anchor before the group answers. Only the third fault has a test. The first costs only time, and we could not provoke the second.

**Stalls.** We suspected anchors when a check failed on a host that stalled. A throw-away test killed a whole fleet of three and three replicas and four validators again and again for 70 s, with a loss of memory half of the time, and timed each start. It paused processes meanwhile, and no disk.

| Seconds until all six were ready | `8765dfb2` | With anchors | With this change, a debug build |
|---|---|---|---|
| No pauses | 1.0 to 1.5 | 0.6 to 1.5 | 0.7 to 1.3 |
| All at once, for up to 3 s | 1.0 to 5.2 | 0.7 to 5.4 | 0.6 to 6.6 |
| Each at random, for up to 2.5 s, in two runs | 4.3 to 23 | 3.3 to 23 | 2.1 to 28 |

No start was refused. A running group stops only for an anchor that its leader lacks after a majority has confirmed it, so silence cannot stop one.

## The model

`replica::model::anchors` calls the real `decide`. Its seats are now a parameter, and a leader can promote or remove one.

| Scope | States | Result |
|---|---|---|
| Three replicas, two elections, two restores, any kills and power cuts | 168,285 | Holds. Seven planted mistakes are found |
| Five replicas, two elections, three power cuts and restores | 1,276,011 | Holds |
| Three voters and a promotion, two power cuts and restores | 643,903 | Holds |
| Four voters and a removal, the same | 1,888,713 | Holds, for anchors from before the last restore |

The last three leave out kills, and appends that commit nothing. With those, a promotion took 3.6 million states and held, and five replicas did not finish in two minutes.

The removal broke the property as first stated. A leader commits its own removal, two of the three members are restored and start, and only then does that leader anchor the entry. No member has it, and its own log no longer counts. Nothing was anchored when they started, so that is [the known limit](../bugs/replicas/hub-restored-with-its-machines.md), and their leader stops once it reads that anchor.

## The simulation

The story `snapshots` takes any set of replicas and validators back to snapshots. A group that loses a majority that way lacks an anchor, must not serve, and then gets its newest disks back.
It deals no restore within the limit. So where a hub loses a majority, only as many validators go back to that same moment as leave a sound one in every quorum. The others go back to 8 s later. A ledger may go back with all validators, since its hubs then know.

Its first form restored at most one validator. That passed 550 fresh seeds, and `faults` passed 350.
The present form passed 250 fresh seeds at `44c551e6`, beside 103 of `faults`, 51 of `amnesia`, 50 of `dead-hub` and 49 of `restore`, from 7,100,000 on. **The 5,000 that were wanted have not been run.** A seed takes about 7 s of CPU in a debug build. One of the usual seeds, reshuffled, found [a bug of the ledger's](../bugs/ledger/stopping-replica-dismisses-hubs.md).

Anchors hid three planted bugs from the simulation, since they refuse the same starts and leaders. Those are now caught in groups with no anchors, or by a forced restore.

## The costs

- A group with no running majority needs a quorum of validators to start. So does one of three that restarts while another is down.
- Each validator writes one object of about 120 bytes a second for each hub, and one every block for the ledger. In a bucket that is 86,400 requests a day for each busy hub.
- A start asks once, and its leader saves once, in place of waits of up to 20 s. That was not timed.
- A restored group that has served leaves its own anchor, so going back to the newest disks then takes `member adopt`.
