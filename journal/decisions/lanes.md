# Lanes: ordered, exactly-once commands from any replica

## Problem

Every replica takes vouchers, and one pair's must be applied in order. Plain forwarding loses that at each change of leader: some
batches in flight are lost, later ones get through, and the proposer cannot tell which.

## Options

- **Fail everything in flight and let clients resend.** Simple, but every client of every replica feels each failover.
- **Deduplicate at the leader.** A new leader must first apply its whole log to know what is in it.
- **Resend blindly, and deduplicate when applying.** The log may hold repeats, but the leader knows nothing about lanes, and
  recovery is one rule: if in doubt, send again all that has not been applied here.

We took the third. A command is let through only if it is the next of its lane, so repeats and gaps are skipped alike everywhere.

## Keeping the state bounded

The first sketch closed a lane with a message that removed its counter. A late repeat of its first command would then have opened
it again and been applied twice. Instead lanes take turns in numbered slots, and a slot remembers only its newest lane. Nothing is
ever removed, and nothing needs a timeout.

The same hole exists between boots, whose ids are random and so have no order: a straggler from the last boot must not end the
present session. So a session is opened with a generation one above the last that its proposer saw applied. This had a use we did
not plan: once a replica has applied its own opening, it has applied everything before its start, which is exactly when it may serve.

## How many entries

An entry costs each replica about 100 µs of CPU whatever its size, mostly in system calls and waking threads. We first limited only
the entries in flight, to three. The system then made as many entries as the disk allowed, and a fast disk made it *more* expensive.
A throw-away driver: three processes, 18 lanes, 100 MB/s in 17,000 commands a second, logs in memory, on a busy machine (so compare CPU, not waits):

| | Entries a second | Raft thread: leader | follower |
|---|---|---|---|
| three in flight | 6,700 | 0.89 to 0.95 cores | 0.63 to 0.72 |
| and at least 500 µs apart | 1,400 to 2,600 | 0.37 to 0.54 | 0.24 to 0.36 |

The gap needs no timer (tokio's are a millisecond coarse): it applies only while an entry is uncommitted, and that commit releases
whatever is waiting. A lone command never waits.

On a real disk, before the gap was added, one entry in flight gave a p50 of 2.3 ms and two gave 1.3. We keep three, for networks
where a commit takes 3.5 ms.
