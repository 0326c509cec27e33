# After a failover: the backlog, not the election

**The problem.** An election takes 0.7 s, yet at the full rate a lost leader had cost 6 and 12 s, and with replicas 40 ms apart the p99 was
4 to 9 s with no fault at all. We had three stories for that, and no timeline. So an experimental build printed, four times a second, what each intake thread
and each backed-up link held.

All runs are of `failover.toml`'s or `steady.toml`'s traffic at 500,000 a second, on [six separate machines](../measurements/separate-machines.md#the-machines), one run each, on fresh seeds.
To stand in for a slower processor, the trials forced the AVX2 verifier on the hub. One replica's host took 1 to 2 of its 8 cores throughout. No run had a violation.

## Two windows

The leader is frozen at 0. This is the slower of the two replicas that are left:

| At | A thread answers, a second | A batch takes | Batches in the log | Waiting at its desk | Queued in the second busiest link |
|---|---|---|---|---|---|
| before | 37,000 | 87 ms | 23 | 99 | |
| 0.5 s | 0 | 717 | **32** | 15,848 | |
| 2 s | 47,000 | 183 | **32** | 30,332 | |
| 5 s | 78,000 | 122 | **32** | 17,625 | 73,015 |
| 8 s | 86,000 | 112 | **32** | 2,427 | 109,933, and rising |

A thread could have 32 batches of 256 in the log, so it passed 8,192 vouchers in each wait: **68,000 a second at 120 ms.** With a replica gone it needs 62,000 merely to
keep up. And a connection passed 4,096 in each wait, which included the queue at the desk. Both limits tighten just when waits are long. Widening only the
second, as [we had tried](../measurements/forty-hubs.md#a-connections-window), leaves the first, which is why it seemed to explain nothing.

- A thread may now have 128 batches in the log. The more it has, the fuller the next must be (`Batch::least`), so that those places are not spent on a few vouchers each.
- The hub's window counts only what waits at the desk. A flood can queue no more there than before.
- A link's window widens while it is in use, up to eight times, and narrows at each `SlowDown`. So nobody has a setting to find.

| Outage, s | Leader frozen | Killed | Unserved |
|---|---|---|---|
| Before (`80a62b0`) | 25.2 | endless | 164,748 |
| Both widened | 5.6 | 1.0 | 0 |

We changed them together, so we do not know each one's part. The same limits were the tail of distant replicas:

| 40 ms apart, 15 s | p50 ms | p99 | Unserved |
|---|---|---|---|
| Before | 220 | 13,787 | 37,237 |
| Both widened | 166 | 409 | 0 |
| And `entries_in_flight = 16` | 136 | 264 | 0 |

That default stays at 3, since more entries cost near replicas CPU. In all three runs one follower took no clients at first. In the one whose log we read, it had fallen behind as the load began: see below.

## Rationing a recovery

The 5.6 s above were a relapse. All had been timely again after 2 s; then one thread reported a standing queue, payers were held back, and p99 touched 1,020 ms.
We think that the queue was our own doing: batches that are made to gather leave a few behind, which counted as having no room. It no longer does.

Also, a stall excused strain for four times its length, which after an election is 2.8 s. That clears the backlog only if the replicas that are left have a quarter to spare.
Now a stall of half a second excuses 10 s. This is a judgement from the traces, in which rationing began while backlogs were still falling; it was not compared alone. The price is
that a flood is not rationed for 10 s after a failover. It still goes behind other senders.

## One replica with all the clients

Then we gave each replica 4 cores, so that two could barely carry the load. The hub got over a frozen leader, and **collapsed ten seconds later.** The slower survivor fell
0.35 s behind the log for a moment, and sent all its clients away. It served again 0.3 s later, and the frozen one 3 s after that. But links looked for home only every 10 to 20 s, so one replica shed
vouchers while two stood nearly idle.

- A replica now keeps its clients until it is a second behind. One that is merely busy should not get that far, since its own intake waits for it.
- A link that is away from home, and is told to slow down or hold back, tries home within a second. Those are the few links that carry much of the load. To hurry
  all links would land thousands of handshakes on a replica that is still catching up.

| 4 cores a replica | Leader frozen for 8 s | Then killed for 8 s | Unserved |
|---|---|---|---|
| Wider windows alone | endless | endless | 1,507,826 |
| And nobody ever held back | 2.8 | endless: still 6.5 s behind, 12 s after the restart | 46,984 |
| As kept | 2.5 | 28.9: it ended 8 s after the killed one served again | 190,191 |

In the last, the two that were left could not carry the load, so the outage lasted as long as the third was missing. No replica sent its clients away.

| As kept, on 8 cores | Outage | Of it, after the cores came back | Unserved |
|---|---|---|---|
| All three squeezed onto 2 cores for 8 s | 9.6 s | 1.6 s | 30,989 in the run |
| Only the leader | 8.4 s | 0.4 s | |

So a hub that is short of CPU falls behind, sheds, and recovers once it has room. No connection was lost in that run.

**Suspects that were innocent.** A resend is checked and logged twice, but by reading that is only what was on its way to the lost replica. A woken leader served again 3 to 6 s
after waking, and a restarted one after 10 to 20. No return began an outage in the runs as kept, though p99 reached 0.5 s during some.

## Every run on the code as kept

With the machines' own verifier. [earlier-figures.md](../measurements/earlier-figures.md#on-separate-machines) has the later runs, and
[all-runs-recovery.json](../../docs/results/separate-machines/all-runs-recovery.json) all that gave a report. Two gave none, through our script: one started too soon, and one before the last had let go of its port.

At `09a2b3e`, a frozen leader cost 0.7 and 1.2 s, and a killed one 1.2 and 2.1. **Killing all three for 2 s cost 23 s,** and 610,044 vouchers were shed. They served 10, 18 and 26 s after
their restart: each replays its log since its last checkpoint, and then has to gain on a hub that is clearing the backlog at full speed. We left that.

Then `headline` collapsed three times running, with no fault at all. That was [a link's new pace](../measurements/tail.md), and the slow machine as leader.

**Not done.** A slow leader still does not step aside ([a starved one now does](starved-leader.md)). A link at home on a slow replica stays there. And the timeline came from a throw-away patch: the metrics do not show a thread's batches.

## Order, in the simulation

The busy story lends batches and makes up `HoldBack`, and two planted bugs show that it notices either going out of order. It is a story of its own, so that no old seed's faults changed.
Our first check of order was wrong: it failed 3 of the 200 usual seeds, all with a lease short enough to run out. A voucher that is answered "again" is rightly
delivered after later ones that were decided. It now excuses a voucher that went out twice.

## When all clients are cut off

In one run of `failover`, with 2.3 cores stolen, cutting off all clients for a second cost 5.6 s. We blamed the 2,000 handshakes. To trace it, we cut them off
every 12 to 18 s on the Zen 5, with the AVX2 verifier and one and a half times the rate, and changed the design from one cut to the next. Outages of up to 8.1 s came back.

**It was not the handshakes.** Two seconds after a cut's start, the median wait was back under 130 ms in 27 cuts of 29. What lasted was the backlog in the
busiest links, of 20,000 to 60,000 vouchers. A link is served by one intake thread, which was full, **while the checkers stood half idle,** at 4.6 to 5.3 cores of 9.
Nothing queued for them. So whenever all three were busy the thread checked a batch itself, and they finished and waited for it.

| Outage from the cut's start, s | One for each cut | The checkers' cores in the second after |
|---|---|---|
| As it was, in the four runs below | 1.4, 1.6; 3.4, 2.0, 1.7, 1.8; 3.7, 3.2, 8.1, 2.8; 4.9, 2.7, 2.0 | 4.6 to 5.3, in the last two runs |
| Run 1: no rationing after a silence | 4.5, 4.5 | |
| Run 2: batches get as long as the sockets took | 1.5, 2.3, 1.7, 4.8 | |
| Run 3: two batches may wait for each checker | 4.6, 2.4, 0.9, 1.4 | 6.2 to 8.6 |
| **Run 4: one may** | **1.9, 1.7, 1.0** | 7.1 to 7.9 |
| Run 4: that, and batches get as long as the sockets | 1.5, 1.0, 1.5 | 6.6 to 7.4 |

The host took between 0 and 10 cores in these seconds, and that matters as much as the design: both cuts without rationing met a bad spell, so they show only that our
first guess, that rationing held the backlog up, was no cure. The checkers' share is the finding that does not depend on luck.

We kept one batch for each checker. Under a flood on the Zen 3, changing every 2 s, the crowd's p99 in the median second was 33 ms with it and 39 without, so it does not feed a flood at the crowd's cost.
Longer turns for batches may add a little, but three cuts cannot show it. In the one whole run of `failover` since, on the Zen 3 with 5.3 cores stolen, the cut cost 0.8 s.
