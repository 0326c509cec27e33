# Separate machines: packets, not signatures

This is the first visit. [forty-hubs.md](forty-hubs.md) has the second, which ran the whole fleet and took up what is left open here.

**The fleet's target was not shown this time.** The largest run was 4 hubs, at 2,039,012 receipts a second, with every check
passed and p99 far above 20 ms. We asked for the 245 machines that 40 hubs need, and they could not be started.

Every run that ended is in [all-runs.json](../../docs/results/separate-machines/all-runs.json), and five whole reports are
beside it. None had a violation, and in each, receipted equalled paid. Each figure is from **one** run, at `c3fdf2d` unless
another commit is named. That is before hubs wrote an archive.

## The machines

Rented virtual machines: AMD EPYC with AVX-512 IFMA, 8 cores and 32 GiB for each hub replica, and 4 or 8 cores for each
generator. They are not alike: up to 1.3 of 8 cores was stolen by the host during a run. A sync took 0.5 to 1.5 ms.

The network is a tunnel in user space, on the machine's own cores, and much of its work is on one thread. A bare TCP
round trip took 1.6 to 3.9 ms at the median when quiet. Under load its **p99 was 9 to 33 ms**, and far more once a tunnel was full.
A receipt takes two or three round trips, so these machines cannot show p99 <= 20 ms at any serious load.
The most that did was 10,000 a second (p50 5.9 ms, p99 11.6); at 50,000, p99 was 49.

## How a run is spread

A coordinator would have been a server that takes commands, to be secured and kept alive through faults. But the
generator's threads already shared nothing, and their results already added up. So each machine derives everything from the
seed, starts by its clock and leaves a file, and the merge gives those to the unchanged checker. The price: each machine plans
the whole workload, the start must be guessed, and the settler has to infer the load's end from hubs coming to rest.

## What only showed here

We expected signatures to be the limit. At 500,000 a second a replica used 2 of its 8 cores, and waits were seconds.
A voucher was about one packet each way, plus acknowledgements, and the tunnels were full: first the generators', and with
six generators the hub's, at about 130,000 packets a second each way. `steady.toml`, for 12 s:

| At 500,000 a second | p50 ms | p99 ms |
|---|---|---|
| Each voucher leaves at once (`ad1e8f1`), 2 generators: 384,000 served | 1,454 | endless |
| 6 generators | 124 | 1,252 |
| and CUBIC for BBR | 186 | 4,633 |
| One small frame at a time on each link (Nagle's rule) | 46 | 118 |
| Two at a time | 43 | 115 |
| **As many as the answers' lateness allows** (30 s) | **47** | **97** |

A fixed number taxes a link that is merely distant, or not congested: at 100,000 a second, one at a time gave p50 22 ms, where
a run without it (with 2 generators) gave 17. So the link compares each answer with its connection's quickest, and holds
small frames back only as far as answers are late (`client::link::pace`). Its effect on loopback was not measured here.

With one frame at a time and a smaller workload we also tried one stream between replicas, 12 entries in flight, CUBIC and another
disk. All gave p99 of 62 to 69 ms.

## Results

| | Receipts/s | Unserved | p50 ms | p99 | max | CPU µs |
|---|---|---|---|---|---|---|
| `steady` | 500,049 | 0 | 47 | 97 | 187 | 14.0 |
| `steady` x2 | 989,428 | 0 | 87 | 10,830 | 11,067 | 8.6 |
| `steady` x3, 12 s | 1,206,741 | 439,021 | 204 | endless | | 7.6 |
| `steady` x4, 12 s | 1,299,121 | 921,007 | 1,624 | endless | | 6.9 |
| `headline`: 50 million leaves, 9.75 GiB | 509,859 | 0 | 75 | 189 | 449 | 14.7 |
| `fleet` with 4 hubs, one losing its leader | 2,039,013 | 0 | 67 | 343 | 2,408 | 14.3 |
| Replicas 10 ms apart, quiet | 4,946 | 0 | 27 | 56 | 76 | |
| and loaded, 12 s | 502,058 | 0 | 74 | 156 | 279 | 12.3 |
| Replicas 40 ms apart, quiet | 4,989 | 0 | 110 | 243 | 260 | |
| and loaded, 12 s | 515,337 | 0 | 243 | 7,528 | 8,262 | 8.9 |

In `steady`, with 2,000 connections, a replica's threads took about: intake 1.1 to 1.4 cores, the state machine 0.25, Raft 0.2, the log 0.1.
At x4 the state machine took 0.6 to 0.75, and the leader's tunnel was the likelier limit.

Of the four hubs, the three without a fault served 509,778 to 509,947 a second, with p99 of 138, 158 and 297 ms.
*Reckoned, not measured:* 40 would serve 20.4 million if the ledger kept up with their claims, and at about a million a hub, 20 would do.

Three runs gave no report. In one our script failed to stop the fleet before it. We stopped the first `headline`, whose ledger
had one core to plan it on. The second filled each replica's 8 GiB volume just after the resident pairs were made, and all three stopped with
the right message. The third had a larger disk.

## Faults

The traffic of `failover.toml`, at 500,000 a second for 350 s, with each fault dealt by the machines' own tools. An outage lasts until 99% of new
vouchers are served within a second.

| Fault | Outage, s |
|---|---|
| Power cut on a follower; on the leader, twice | 0.1; 0.3 and 2.7 |
| **Power cut on all three,** for 2 s | **24.8**. Receipts came again after 10 s. 349,757 vouchers were shed by clients' full queues |
| Split off for 6 s: a follower; the leader, twice | 0; 0.8 and 0.8 |
| The same, but only what it sends to its fellows is lost | 0; 1.0 and 0.7 |
| 1% of all that the replicas send is lost | 0 |
| Clocks off by -4, +2 and +4 minutes | 0 |
| A follower's disk is full | 0. It stopped, and served again 26 s after its restart |
| A follower is destroyed, and replaced by an empty machine | 0.8. The new one served 32 s after its start |

With **40,000 connections** at 100,000 a second, each replica held about 13,400 descriptors. When one was killed the others
filled to their cap (17,309 descriptors at most), and the providers that found no room waited until it was back: an outage of 19.4 s for a fault of 15.
Nothing was lost.

## Left open

- **A replica that catches up slows the others.** In the run of 4 hubs, killing a leader cost 1.7 s, but its *return* cost **8.9 s**,
  against a target of 3. We think that the leader, sending it the log as fast as it can, filled its own tunnel. Catching up was not paced, and [now is](../decisions/returning.md).
- **A connection has at most 4,096 vouchers unanswered,** which caps the hottest provider when round trips are long. With 16,384, and a larger window in the
  generator, `steady` x2 had p99 of 734 ms instead of 10,830, and x3 served 1,387,669 with none unserved (p99 9.8 s). It was not kept,
  because a flood gets the same window, and we had not measured that.
- **Between distant replicas, entries leave in a bunch,** and what comes next waits a round trip for room. At 40 ms, spacing them over the
  last commit's time took a quiet hub from p50 110 and p99 243 to 91 and 165. It was not kept, being unmeasured for near replicas.
  `entries_in_flight = 32` needs no code, and took the loaded one to 153 and 833.
- After a split heals, the replica said that it served for about 0.4 s before it noticed how far behind it was. That is [mended](../decisions/returning.md#serving-too-soon).
