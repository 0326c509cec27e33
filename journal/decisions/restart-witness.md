# A restart that skips the barrier

## Problem

The restart barrier ([first entry](restart-gate.md), where it is still called the gate) made every start wait for all peers, or for a
leader that could commit without the replica. A review measured the price on real processes. With one of three replicas down, a
second was killed and restarted 0.2 s later with a sound disk, and the hub was out for 37.4 s, until the first came back. With one of five down and
two restarted, four of five were up with sound disks, and the hub was again out for 37.4 s. Plain Raft pays nothing there.

The only override was a setting, which stayed in force at every later start until someone edited it out.

The same review found a hole. If a majority of disks was empty, the barrier still let a replica through when some peer said that it led, because
"a sitting leader has every committed entry". An isolated leader never learns that it was deposed. A cut, two wipes and a heal lost five
confirmed commands in silence.

## What was decided for us

A replica that can prove that its disk is the one it last wrote skips the barrier. A rewound, wiped or power-cut replica still waits.
The exception for a leader goes, and the override becomes a flag.

## What counts as proof

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| A mark of a clean shutdown, on the disk | A rewound disk has the mark too, and a crash leaves none. |
| A random token for each start, in memory and on the disk | A copy taken during that run has the token, so a rewind within a run passes. The benchmark's rewind is just that. |
| The vote and the last log id, in memory | It would work, but a log id can fall when a suffix is truncated, so the comparison needs Raft's rules. It also cannot tell that another process has used the disk. |
| systemd's descriptor store | It works only under systemd. |
| **The segment's salt and its synced length, in memory** | Chosen. The log only appends, and each start opens a segment with a new random salt, so the comparison is one equality and one `>=`. |

The record is a file in `/dev/shm`, named after the kernel's boot id and the replica's key. The log's writer updates it after each sync and before
it acknowledges anything, with one `pwrite` of about 35 bytes to tmpfs.

Four details came from asking how the proof could be false:

- **A replica behind the barrier keeps no record, and erases the one that it found.** Otherwise a rewound replica would get through by being restarted twice.
- **The record names the next segment before the writer begins it.** Without that, a kill just after a start or a change of segment would cost the proof.
  Accepting any later segment would be simpler, but a volume that was used on another machine and then rewound would pass.
- **The closing record of a segment does not count towards its length.** Our first version counted it. Recovery adds that record to any log that it finds,
  so a crash during recovery made an old log 9 bytes longer. That was safe only because no other record is as short.
- **The file is named after the key and not the folder,** so moving a replica to a new folder and back does not find the old folder's record.

## What the record cannot know

A record speaks for one machine. Suppose that an operator replaces a machine but leaves it powered on, and later runs the replica there again. Its disk
matches its record, though the replacement has confirmed more since. The procedure for a replacement already said to switch the old machine off, which
erases the record. That is now part of assumption A4.

We considered two ways to do without that assumption. A record that expires is no proof, unless every replacement also waits for that long. Peers that remember each
replica's newest start would need that memory to survive their own restarts, and in a group of five the peers that answer may never have met the replacement.
Neither closes the gap, so we built neither.

## Result

`workloads/faults/restart.toml` keeps one of three replicas down for 21 s, and meanwhile kills and restarts the follower and then the leader.
Each figure is from one run of a test build, on a machine that was busy with other work.

| Vouchers a second | Longest outage | Unserved | Violations |
|---|---|---|---|
| 500 | 0.7 s | 0 | 0 |
| 20,000 | none that the benchmark counts, so under 1 s | 0 | 0 |

We did not measure the cost of the record's write by itself.

The tests are in `crates/replica/tests/group/restart.rs`. Two planted bugs make the witness too trusting, and both are caught. The [model](barrier-model.md) drives the same code.

## Records that are removed while they are open

logind removes an ordinary user's files in `/dev/shm` at the last logout, and systemd-tmpfiles cleans `/var/tmp`. Writes to the removed file went on succeeding.
With the records unlinked by hand, a hub with one replica down stopped when a second one's process restarted, and a gateway asked for `adopt-store` after a reboot.

A record now makes itself again from its open file. The first plan was only a thread that looks at the link count. But two processes may share a store's record: the first copies it, the second
goes on writing to the removed file until it looks, and the copy then vouches for an older store. So each read, write and sync checks the count afterwards, for one `fstat`, and is repeated on the new file.
The thread remains for records that are idle. A shared lock on the directory keeps systemd-tmpfiles away while a process runs, and `deploy/tmpfiles.conf` does while none runs. The cost was not measured.
