# Replication: openraft, and what had to be built around it

## Problem

A receipt must be on a majority's disks (R2), at 50 to 200 MB/s, within a few milliseconds. The ledger needs the same
at a thousandth of the rate. Consensus is not Meterline's idea, so it should be somebody else's code.

## Options

Earlier measurements, three processes with one log writer, 2,000 entries a second of 100 KB:

| | p50 | p99 | Upkeep in 2026 | Known advisories |
|---|---|---|---|---|
| raft-rs 0.7 | 0.81 ms | 3.4 ms | 3 commits | 2 |
| openraft 0.10.2 | 0.91 ms | 8.9 ms | 418 commits | none |

Run side by side on one disk their p99s were within 1 ms: the disk sets the tail, not the library. We took openraft for its
upkeep, pinned it exactly, and let none of its types out of `crates/replica`.

## What reading its source changed

- **It reads everything committed into memory before applying any.** After a restart that is the whole log since the last
  checkpoint, which may be 6 GB. So our log gives it entries *without their batches* on that path, and the machine's thread reads
  the batches itself, a megabyte at a time. This bends the storage contract, and is the first thing to check on an upgrade.
- **A slow follower can put off purging for ever**, since a purge waits for any stream that is reading below it. Our transport
  ends such a stream, and the follower gets a checkpoint.
- **A busy state machine blocks its core**, heartbeats included, unless its queue is unbounded. It is, and holds only index ranges.
- **Its vote metrics wait for the disk.** A replica with 200 ms syncs would learn of a new leader 200 ms late. We watch the vote
  as it is handed to the log instead.

## The transport

Earlier measurements between real machines gave 42 to 53 MB/s on one TCP stream, and 285 on twelve. The obvious way to use several
is to number the messages, spread them and put them back in order. We stripe *bytes* instead: 32 KiB to each stream in turn, with
both ends counting. There is no reorder buffer, one large entry uses all streams at once, and appends, forwarded commands and
checkpoints share the same 100 lines. It has run only on loopback so far.

Votes, heartbeats and polls are one call at a time on pooled single streams, with no request ids. A call that times out takes its
stream with it, which is all the failure detection there is.

Followers answer clients when they apply, so each commit is pushed at once. At first those pushes were acknowledged like any
append. Now they are not, and they ride on the next entry if one is ready.

**Tried and dropped:** a 64 KiB read buffer under rustls, which reads 4 KiB at a time. At 100 MB/s it took `recvfrom` from 6.2% to
4.6% of a follower's CPU. We had guessed at a quarter. Not worth a wrapper round every socket.

## Failover

openraft waits out the leader's lease (its longest election timeout) and then an election timeout. With 200 to 350 ms, a new
leader is due after 550 to 700 ms. A throw-away driver of three processes, 30 MB/s on 18 lanes, one run each, on a machine with a load of 55 on 32 cores:

| The leader is | Longest wait of a command on a follower |
|---|---|
| killed | 745 ms |
| frozen | 730 ms |
| cut off | 790 ms |
| given 200 ms syncs | 71 ms, which is that machine's noise; it handed over after 430 ms |

We expected a leader's slow disk to be felt, and it is not: the two followers are a majority. It still hands over, since losing
either follower would then cost 200 ms a commit. It does so only if a peer reports a prompt disk, or a hiccup in a shared disk would
set all three handing over in turn and none serving.

At first a replica stopped serving after 400 ms without a leader. That is shorter than an election, so every failover sent the clients
of both followers elsewhere, where there was nothing better. Now a follower keeps them if a majority lost the leader when it did.

With all three replicas, their load and six spinning processes on two cores, 30 seconds passed without an election.
