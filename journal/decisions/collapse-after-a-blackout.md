# The collapse after a blackout: answers waited behind new connections

**The problem.** In two of five runs of `recovery.toml` at `2e0b9e42`, the hub never recovered from its power cut. It served 2,000 to 58,000 of 520,000 vouchers a second, and the benchmark exited with 0.

The figures below come from an experimental build that counted, for each second, what the replicas and the senders did. Each is one run. Full-size runs had 32 cores of an AMD EPYC, but not always the same machine.
Both reports whose verifier we read had AVX2, and no backlog was served faster than about 950,000 a second.

## The cause

This is `recovery`'s traffic, with power cuts at 35 and 90 s. Figures are for one second.

| Seconds since the first answer | Vouchers decided | Of those, repeats | Connections that senders gave up | Connections that the replicas held | Evictions for bytes |
|---|---|---|---|---|---|
| 2 | 618,000 | 78,000 | 3,273 | 17,666 | 0 |
| 8 | 666,000 | 462,000 | 4,635 | 25,916 | 0 |
| 14 | 631,000 | 560,000 | 4,225 | 37,597 | 90 |
| 38 | 722,000 | 702,000 | 4,093 | 48,127 | 2,873 |

There were 8,000 senders, and by the end they got under 100 answers a second. Nearly every failure was for silence. The second power cut went the same way.

A new connection soon got a turn, in which the hub read its backlog. Its answers, and the reply to its ping, needed a later turn. That came after the first turns of all newer connections, which the fair order puts ahead of any that has had one.
A sender that shares nothing with others leaves after 0.8 s of silence. It came back as one more new connection, with the same vouchers. This is receive livelock: taking work in had priority over finishing it.

**Wrong guesses.**

- *The budget of bytes.* Evictions began only after the collapse. With the budget cut to 48 MiB, a quarter-size hub evicted up to 166 connections a second, and recovered.
- *A slow `History::find` makes replicas fail at `apply` and send their clients away.* None did so in the first collapse. With deciding slowed five and eight times, a quarter-size hub did so once or twice, and went on serving.
- *600,000 reconnections are the mark of a collapse.* A run with the cure had 637,562 in two power cuts. Tries while no replica listens are counted too.
- *The intake queue's reordering.* The hub was deciding 700,000 a second, so that was not the collapse. We did not measure what it costs.

## The cure

| Change | What it gains |
|---|---|
| A connection that waits for its turn gets **output turns,** with a `SlowDown`, at hubs and relays. A reply also leaves in the turn that made it | This is the cure. Without output turns, three of four seeds of `backlog` lost connections that worked, and the fourth was stopped by another check. None of its first eight does with them |
| A handshake queues once for all its turns | With 6,000 senders on eight busy cores, new connections still fell to none for 12 s: the queue was longer than a sender waits. Hence the next row |
| A caller that has hung up gets no handshake | With both, at 3,000 senders, failed handshakes ended within 9 s. Before, there were 850 a second after 27 s in the worst run |
| A hub that is short of bytes reads less, and frames hold 128 vouchers | Buffers peaked at 127 to 150 MiB, against 291 to 402. `backlog.toml` had no eviction, against about 1,600. Fewer dead connections are part of that |
| A link waits at most 2 s before it takes its backlog to its own replica, and backs off its tries | In `backlog.toml` the first replica to serve was down to 3,600 connections after 6 s, against 4,100 after 12 s |
| A hub covers waiting vouchers as allowances grow back, as a relay did | Seed 8 of `overload` failed after a silence of 1.5 s towards an established flooder, and passed with this |

Only the first was switched off alone. We rejected two others by reasoning. A longer timeout in the client slows every failover, and helps only our client. A task of its own for writing loses the batching that turns give, and its time is charged to nobody.

## Every run

A hub with two cores a replica and 3,000 senders was dark for 8 s. It can answer about 150,000 a second. These are thousands of answers a second at the senders, from 6 or 8 s after its return until about 28 s, in means of 3 or 4 s. Two hubs ran at once, on 16 cores each.

| Offered, times its limit | Before | After |
|---|---|---|
| 1 | | 133 to 155 |
| 1.7 | 142 to 157 | **109 to 146** |
| 2 | | **108 to 122** |
| 3.5 | 129 to 162 | 140 to 179 |
| 5 | | 138 to 153 |
| 8.7 | 118 to 146 | 105 to 164 |

So useful work did not fall with the load. But no hub of this size collapsed before, either, and the two runs in bold are worse. Both had a handover for `apply` at the start; we do not know that this is why.

| Full size | Code | Result |
|---|---|---|
| `backlog`, seed 2584075825, with 8 cores stolen | before | About 270,000 a second, against 310,000 before the cut. The outage never ended |
| `backlog` | before | 614,000 to 819,000 a second. Our time limit cut the report off |
| `backlog`, seed 3535964883 | after | 610,000 to 787,000 a second. Prompt 32 s after the power's return, with 2.9 million unserved |
| Two power cuts at 50 million pairs | before | Both collapsed, as above |
| The same, seed 3191481927 | the first four changes | No collapse. Repeats were 0 to 3,000 a second, but for 24,000 when a replica sent its clients away. After the first cut, 330,000 to 470,000 a second for 25 s, while the backlog sat at one replica, which led to the fifth change. After the second, 500,000 to 710,000. Neither outage ended, and 15.9 million were unserved |
| `recovery` | after | Our time limit cut the report off, and the counts that we kept end before the power cut |
| `recovery`, seed 2110954926 | after | No collapse. After 15 s with no receipt, it served 720,000 to 950,000 a second for 15 s. The outage had not ended with the run, and 3.0 million were unserved |

## What is left

- **Both workloads still break the new rule** that an outage ends 10 s after a majority is back. To clear 15 s of backlog in 10 s, a hub must serve 2.5 times its load, and these served at most 1.8 times.
- [A hub that is short of turns](../bugs/relays/backlog-short-of-turns.md) does not use all its CPU on a backlog.
- Relays have output turns, but no run has shown that they need them.
- While all replicas are silent, a link has up to six handshakes under way. One generator of 8,000 senders then ran out of its 20,000 descriptors.
