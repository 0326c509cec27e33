# Recovery keeps what it cannot use, and a log takes only what can be decoded

## Damaged files

**Problem.** One bad byte in a checkpoint made recovery remove the checkpoint and the whole sound log, before any peer had been asked. A review flipped one
byte on each of three replicas, each in another chunk. All nine files and 4,000 confirmed commands were gone, and the group then told the operator to bring back a disk.
A read error was the opposite mistake: it did not count as damage, so the replica failed at every start.

**Decided for us:** set the files aside, and remove them only once the replica has caught up. A read error counts as damage.

**Choices.**

- Files are renamed within the folder, which needs no space and no new call on the disk. Only a log segment that is damaged in the middle is copied, because its sound part stays in use.
- Each start that finds damage has its own number. With one fixed name, a second damaged checkpoint would replace the first.
- "Caught up" means that the restart barrier has opened. But the override opens it too, and then the files may hold just what the group has lost. So an override renames them to `kept-*`, which nothing removes.
- Only a failed *read* is damage. A file that cannot be opened still stops the start, since the usual causes are permissions and limits, and a fresh copy would cure neither.
- Treating read errors as damage has a cost: storage that fails for a moment under all replicas now stops the group until an operator puts the files back. A test follows that procedure.
  Writing it showed that a log begun again from segment 0 could not be told from the segments that were kept, so it now begins at the first old number.

**Not built.** Three checkpoints that are damaged in different chunks could in principle be merged. They are taken at different entries, so that would need more than a copy of chunks.

## Commands that cannot be decoded

**Problem.** The leader checked the envelope of a forwarded command, but not the command. One bad byte from one replica was committed, and then aborted all three at every start.

| Option | Verdict |
|---|---|
| Skip such a command when it is applied | No. If versions differ, one replica would apply what another skips, and they would diverge in silence. |
| Decode at the leader only | Not enough. Whoever has a replica's key can also act as the leader. |
| **Decode at the proposer, the leader and each follower** | Chosen. A proposer panics, since that is its own bug. A leader or follower drops the link. |

Decoding a batch of 256 vouchers takes 17 ns a voucher in a release build (a throw-away driver, on a busy machine). At 500,000 vouchers a second, that is under 1% of the Raft thread.

A well-formed command from a stolen key is still believed. That is stated in `docs/guarantees.md`.

## Two replicas that disagree

With one of three down, two replicas whose results differed only logged it, and both went on signing receipts, one of them wrongly. Now a replica that
differs from a peer stops serving unless a majority has its result. It stays so if that peer falls silent, and serves again once a majority agrees with it.
This trades an outage for a wrong answer, in a case that needs two faults at once. The comparison runs every five heartbeats, and wrong receipts could leave for that long until [answers were made to wait for it](../bugs/replicas/k20-wrong-answers-before-the-audit.md).

## Later: damaged files are never removed

A replica that caught up without the override still removed its files, although its peers might have overridden the barrier and lost what only those files held.
It cannot tell: it may have been down at the time, and damaged files cannot be compared with the log. Keeping only the newest set would lose the same data one repair later.
So every repair now renames its files to `kept-*`, and the code that removed them is gone. The cost is disk space, up to a checkpoint and a log for each repair, until an operator removes them.

## Later still: they are removed again, unless the loss mark has risen

Keeping every repair's files left disk use without a bound: a disk that rots once a week would fill itself. What the replica lacked was a way to
learn that its group may have lost something while it was down.

| Option | Verdict |
|---|---|
| Remove them after some days | No. It is bounded, but it deletes the last copy from under an operator who has not looked yet. |
| Keep only the newest set | No, as above. One more repair would lose the data. |
| Commit an entry that records each override | It would work for overrides, but the record must also survive checkpoints, and so would enter every state machine. |
| **A number that replicas store and gossip** | Chosen. |

The **loss mark** rises when a replica passes the restart barrier without being sure that the group has lost nothing. It travels in the reports that
replicas already poll. A replica that sees it rise renames its damaged files to `kept-*`, and only then stores the new mark. It removes files only once
*all* its peers report that they are past the barrier. Each of them raised the mark before it passed, so the same reports would show it.

Writing this found a second case besides the override. If one disk is damaged and another is old, the barrier sees only one loss, and the group goes on
without an operator. That is beyond assumption A2, but the damaged file is then the last copy. So the mark also rises whenever some replica has lost data and
a majority is behind the barrier. This errs towards keeping: damage that is found after a power cut on all replicas is kept, though probably nothing was lost.

The new mark is at least the date, because the replica that raises it may have been wiped, and those who remember the old one may be down.

What can still pile up is one set of files for each such event, and one for each start that finds new damage before the group is whole again.
