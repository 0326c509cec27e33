# Six trade-offs, and which of them the profile cares about

[The profile](../measurements/tail.md#the-profile) says that a hub's time goes on sockets first and signatures second. So we tried the choices that
touch those, and left the others as they were.

## epoll or io_uring: epoll

Half of an intake thread's time is in the kernel, so we expected io_uring to take a good part of it away. Before rebuilding the hub on
it, we built an intake thread's sockets alone, both ways (`trials/sockets` at `3e02633`, removed in the next commit). Twelve threads each answer 700
connections on a beat, as on `headline`. io_uring had registered files, standing receives, provided buffers and one call a beat.

| CPU for a request and its answer, µs; Zen 5, taking turns | | | |
|---|---|---|---|
| epoll | 15.3 | 13.6 | 13.0 |
| io_uring | 13.5 | 13.2 | 13.1 |

**A wrong guess:** the time is in TCP and its cold memory, and not in getting there. Three percent does not pay for `unsafe` buffers
and a second runtime.

## Intake on the leader or on every replica: every replica

The leader alone would save forwarding batches, and one hop for two thirds of them. It is one line (`1bdeec7`, removed in the next commit).

| Zen 3, `steady`, one probe each | p50 ms | p99 | CPU a receipt, µs |
|---|---|---|---|
| 250,000 a second, every replica (an earlier sitting, with slower signatures) | 3.4 | 6.3 | 45 |
| the leader alone | 8.3 | 19.8 | 27 |
| 550,000 a second, every replica | 4.8 | 12.5 | 27 |
| the leader alone | 40 | 5,521 | 16 |

The leader alone is cheaper, since its fewer threads make larger batches, and has half the limit. Raft, forwarding included, takes 1.5 cores over all three replicas, and intake 10.

## How many receipts share a signature: a batch, of up to 256

On a Zen 3 at 250,000 a second, a limit of 16 gave p99 of 11.4 ms and 48.0 µs a receipt, and 256 gave 9.0 ms and 48.4 µs (one run each).
At that rate a beat's batch is about 10, so the limit hardly binds. It binds when a hub is behind, which is when signing less often is worth
most: a signature and its check cost as much as several vouchers. The provider pays 32 bytes and one hash for each doubling, so eight hashes at most for
a lone receipt, and fewer for a run of them.

## Not built both ways

| | Why not |
|---|---|
| The log store | A sync takes 0.3 to 0.7 ms on average and 1.3 to 3 at p99, at a million a second too. The tail that made us [write our own](log.md) has not come back |
| Checkpoints in an embedded store | With none at all, p99 at a million a second went from 34 ms to 28, which is within what two equal runs differ by. No store could gain more than that |
| BLAKE3 | SHA-256 is 1 to 3% of an intake thread, and a root of 30 million new leaves takes 5 s in the background. In earlier measurements BLAKE3's stable interface was the slower on inputs this small |
