# Where a fault's seconds go, and a backlog after a blackout

**The problem.** The aims were no wait over 1.5 s when one node fails, and a hub that is prompt 10 s after the power returns. `backlog.toml` left a million vouchers unserved.

Each figure is of one run, on 32 cores of an AMD EPYC without AVX-512, with one disk for all nodes. "Before" is `f5d84e2c`, and "after" is `c86011b6`, on another machine of that kind.
The second also has idle pairs. **No change was timed alone.** Receipted equalled paid in every run.

## One node fails

These are of `f5d84e2c`. That machine saturates near 1.1 million a second, so `peak-failover` ran at 0.65 of its rate, which is 676,000. No run had a violation.

| Fault | Longest wait in `peak-failover` | In `market-failover` | Where it goes |
|---|---|---|---|
| The leader is killed | 1.16 s, or 0.75 by its own seconds | 1.27 s, or 0.81 | 0.36 s of lease, 0.2 until a follower stands, 0.05 to elect, and the rest for the backlog |
| It is paused | 1.22 s | 1.27 s | The same election. Its own clients leave after 0.8 to 1 s of silence |
| It is cut off | 0.83 s | | As for a kill |
| A follower is wiped | 0.17 s | | The p99 of a second reached 122 ms, against an aim of 50 |
| A relay is killed | | **2.8 s** | 10,000 senders connect again |
| All clients are cut | | 0.44 s | |

**The report blamed the wrong fault.** It went by when a voucher was planned, so those on their way at a fault counted towards the one before. The pause showed the relay's 2.8 s, and each kill showed the pause's wait. It now goes by when they waited.

**The relay's 2.8 s are mostly the generator's.** With four generators and four relays, one process has all of the dead relay's senders, and three or four threads. A profile on another machine gave about 0.65 ms for each new connection, spread over TLS and the kernel.
With `--generators 5`, which spreads them, a short run at `c86011b6` had a longest wait of 1.40 s. We left the default alone. We reckon that keeping each client's certificate would save a tenth, and did not build it.
`market-failover` also had waits of up to 1.6 s in the 10 s after the relay's return, and 1.2 s with no fault, while the host took two cores. We did not trace those.

## A blackout

**Rates were lost.** A replica that restarts takes them from the leader, but after a blackout the leader has none. The log repeats only 2,048 of 40,000 a second.
By the code, every connection then got an equal share, within the spare line's window of 2,048 vouchers a thread. So the busiest were served below their own rates, and their queues overflowed for 20 s, long after the median was prompt.

| Where to keep them | |
|---|---|
| In the checkpoint | It changes a format, for data that differs between replicas |
| In a file of their own | One more thing to sync, check and find damaged |
| **Count them again in the replay** | Chosen. The log has every voucher, a page each second, and each overload. It fails if under 3 s of log follow the checkpoint |

**Providers were turned away during the replay,** every 300 ms and after a whole handshake. That took 1.5 cores of each replica. A longer wait for the hello cannot help, since a client gives up after 1 s.
They are now welcomed and told to slow down, which takes 0.5 cores, and they reach their own replicas meanwhile. Nothing is read from them, since the replica's keys and rules are still old.

| `backlog.toml` | Before | After | After, with the trial below |
|---|---|---|---|
| Unserved | 1,066,085 | 204,062 | 112,155 |
| Prompt again, after the power's return | 23.0 s | 18.3 s | 15.6 s |
| The best second | 999,000 | 1,262,000 | 1,311,000 |
| A majority serves after | 3.5 s | 3.7 s | 3.1 s |

**All three break the 10 s.** The start is 0.65 s to scan the log, 0.3 to elect, and 2.1 to 2.8 to replay. So 11.7 s of backlog meet queues of 12 s, and the first two seconds serve only 490,000 and 650,000.
In both later runs the slowest replica sent its clients away 0.3 s or less before it served.

| `recovery.toml`, after | |
|---|---|
| The killed follower serves after 15.2 s, **against 11.6 in [an earlier run](catching-up.md#measured)** | 1.7 s to restore, and 13.1 to replay and chase the log. It was sent no delta. The longest wait was 1.19 s, just after its return, which the checker counts as a violation |
| After the power cut, a majority serves after 13.9 s and the last after 15.3, **against 11.8** | 3.2 to 4.6 s to restore, 0.6 to elect, and 7.3 to 9.8 to replay. The likely reason is a long log, while 25 million pairs waited for one checkpoint to turn idle |
| Unserved | 423,162, against 576,967. The hub was prompt 32 s after the power's return |

**One mistake.** In that run all three replicas sent their waiting clients away 3 s after the election. We take it that their own commands, which wait for the replay, counted as a stall. 7,951 of 8,000 senders then ended up at one replica.
A replica whose replay moves on now keeps them. That has not been run at full size, and no test has so long a replay.

## What else was tried

| Option | Result |
|---|---|
| [Reserved turns of up to eight vouchers](../trials/backlog-after-a-blackout.patch) for a light sender with a backlog | Rejected: it fails `the_first_group_is_served_in_full_and_promptly_whatever_the_others_send` |
| Turns of 16 KiB for providers with no rate, and a spare window of 100 ms | The last column above. That run's start was 0.6 s shorter, which explains much of its gain. It weakens the defence against floods, so it was not kept |
| One buffer for the scan of the log | Kept, but the scan took 0.65 and 0.77 s, against 0.7. **We guessed wrongly that fresh pages were its cost** |
| A delta's pages of history are built by its decoding threads | Kept. No run since has had a large delta, so the gain is not measured. Before, a gigabyte took 3.1 to 6.1 s to apply |

## What is left

The replay is now the largest part of every start. One thread applies about two million vouchers a second, so only a shorter log or more threads can shorten it.
