# Relays

## The problem

The brief has 40,000 providers that share nothing, so each hub would hold 40,000 connections. Our benchmark had put five providers on each connection, and hid what that costs.
A review then ran `47f7921` at the true shape on separate machines. With no fault, its p99 went from 2.5 s to endless, and up to two million vouchers were unserved in 40 s.
At a fifth of the rate, losing a leader cost 19 s, because two replicas could not hold 40,000 sockets. The hub's machines ran out of packets, at about 55,000 a second each way, long before they ran out of CPU.

The decision to build relays was handed to us, with a throw-away trial that had served all 40,000 at a p99 of 42 ms. So was the decision not to build QUIC or a transport over datagrams. This entry has what we decided ourselves.

## One connection for all hubs: channels beneath the link

| Option | For | Against |
|---|---|---|
| A new link that carries vouchers for all hubs, as in the trial | One task for each provider | It needs its own window for each hub, its own failover, and a second way to reach a hub when the relays fail. The present link's handling of faults is well tested, and would be written twice |
| A general multiplexer, such as yamux | It exists | Its flow control sends frames of its own, and packets are what we lack. It also cannot tell a link when the next packet leaves |
| **Channels that look like connections to a hub** | Links, inquirers and the hub's protocol stay as they are. Each hub's link fails over by itself, so a dead hub holds up no other | Two more task wake-ups for each exchange |

We built only the last. A link delays small frames when its answers are late, and that would not merge frames for different hubs. So the multiplexer wakes the waiting links just before it writes, and their frames join that packet.

**A provider falls back to the hub's replicas** after three relays have failed it. The 10 s are promised whenever a majority of the hub runs, and we did not want relays to weaken that. The price is that the loss of all relays brings back the collapse, which is still better than no service.

## Who sends a voucher again after a failover

| Option | |
|---|---|
| The relay never does, and answers "again" | The relay could then hide nothing. But every provider would send everything again at each backoff, for as long as the election lasts |
| **The relay does, and says so** | Providers see only a pause. Each frame of answers has a `resent` flag, which the library treats as if it had sent the vouchers twice itself. So a gateway keeps a refusal in doubt, as it must |

The hub's own "again" is passed on, and not retried at the relay. A link sends nothing past a voucher that was put off, so one provider's new account would otherwise pause thousands of others.

## When a relay has no room

A relay cannot stop reading a connection, since the provider's other hubs would wait too. Our first thought was to answer "again" to whatever found the queue full. But the pair's next voucher is already on its way,
may find room, and then overtakes the first. Closing the channel would keep the order, and would turn an overload into a storm of reconnections. So the relay uses go-back-N: it puts off everything on that channel until the provider says `Resume`.

## Where relays are listed

On the ledger, by each hub's owner. Clients and hubs already read a hub's keys and addresses there, so nobody needs a new file, and a stolen relay key is withdrawn in one block.
The cost is that each of 40 hubs repeats a list of up to 256 relays, so a page of hubs now holds 16 and not 128. A list in `network.toml` would have had to reach 40,000 providers by hand.

Each client ranks the relays by rendezvous hashing with a random seed. It then prefers the same relay for every hub, and adding a relay moves only its share of the clients.

## Only a voucher's provider may submit it

Before, any registered party could submit any voucher that it had seen, and the payer then paid for nothing. Now the connection must have proved the provider's key. A server that sells for several providers proves one by TLS, and the others by signed delegations.

- **A delegation names the connection's key, and no nonce.** It is therefore signed once, and not again at each reconnection. It cannot be withdrawn except by replacing the hot key, but the library makes one only when the same process holds both keys.
- **It is sent just before that provider's first voucher,** and not in the hello. A sender with 10,000 providers would otherwise cost the hub 0.4 s of signature checks at each reconnection.
- **A voucher for another provider ends the connection, and gets no refusal.** The library never sends one, and a refusal would have had to travel through the fair queue to stay in order.
- **Payers can no longer submit.** `Payer::deliver` is gone, and `meterline pay` only signs unless it is given the provider's key.

## What the simulation found

The first 138 seeds with faulty relays had 27 failures. None was a wrong answer. All were waits that were too long.

**A relay that had lost its hub kept its providers.** It answered their pings, so each waited 5 s, and then went to the next relay. That one might be cut off as well, and not know it until it was used. Waits reached 21 s.

| Option | |
|---|---|
| Providers leave a relay sooner | They cannot tell a cut from an election or an overload, so all of them would move in every slow failover. Not built |
| The relay closes the channel | It needs no new message. But while a hub is dead, every provider would then dial every relay and replica in turn, every few seconds. Not built |
| **The relay answers a ping with `CutOff`** | The provider searches with the backoff that it already had, and stays if it finds nothing better. The relay says this only after failures that span 0.75 s, with no replica saying that it is not serving yet. So an election does not count |

A provider that two relays have kept waiting now tries the replicas before a third. With both rules, 1 of 220 seeds failed. There, a hub's `HoldBack` made a link hurry home every second to the relay that it had just left,
which had an MTU black hole and so welcomed it. A link that has escaped now stays away for at least 10 s.

**One failure was the test's.** A relay's queue could be as short as one voucher. Go-back-N then carries one voucher for each round trip, which is less than the load, and answers took 1.0 to 12 s with nothing else wrong.
The shortest queue is now 8, and it is still full thousands of times in a run of 60 seeds. The limits were not changed.

**On real processes,** a provider whose only relay had been replaced was still at the replicas a minute later. We first blamed the rule that a list is looked up only once our copy is 60 s old, and changed that for the first failed visit. The test still failed: the old relay's idle links had not been cut yet, so it welcomed each visit. A link that escapes now causes a lookup too.

**The independent check** (faults, seed 3905180057) read another provider's pair through a relay. The connection held that provider's delegation, which at a hub allows only submitting. A relay now has the hub's rule.

**Found by reading, and each now has a test.**

- A relay checked the key of each voucher's provider, but not the key of the connection. A thief with a replaced key kept its open channels, and could go on submitting for the providers that had delegated to that key.
- One sibling with a wrong key stopped every provider on its link. The server closed the connection at its voucher, and the link sent that voucher first on the next one.
  Its vouchers now come back as unknown, and it may try again after one block.
- `fleet set-relays` named folders by their place in the list. A new relay that took a removed one's place took its key too, which may be the stolen one.

**One failure is not explained, and has nothing to do with relays.** In the independent check's upkeep story (seed 2269838694), *restart a second* cost 12.3 s at a hub and 12.8 s at the ledger.
For the first 105 s of that run no restarted replica trusted its witness, and after that they did. The same seed and program then passed, with the witness trusted from the start.
We suspect that another process on that shared machine removed files under `/dev/shm`. A replica does not log why it distrusts its witness, so we cannot tell.

## Measured

[earlier-runs.md](../measurements/earlier-runs.md#through-relays-at-f3225d2) has ten runs of `f3225d2` on separate machines. These six came first, on a build from just before the shared listener.
None had a violation or an unserved voucher. The last four ran two at a time, and the two fleets then took cores from each other.

| Hubs | Way | p50 ms | p99 | Median second's p99 | A relay's packets a second, in and out | Most cores stolen from a replica |
|---|---|---|---|---|---|---|
| 1 | 40,000 senders through 8 relays | 17 | 49 | 44 | 48,000 and 35,000 | 0.7 |
| 1 | 64 direct connections | 15 | 53 | 35 | | not recorded |
| 1 | 8 relays, with a leader killed, a relay killed and a relay paused. The longest outage was 0.9 s | 36 | 818 | 88 | 38,000 and 30,000 | not recorded |
| 4 | 24 relays | 34 | 156 | 125 | 37,000 and 33,000 | at least 1.4 |
| 1 | 8 relays, with the gap between frames at most 4 ms (an experimental build) | 32 | 113 | 92 | 57,000 and 46,000 | 3.2 |
| 4 | 24 relays, with the gap at most 8 ms (the same build) | 33 | 136 | 126 | 50,000 and 45,000 | 2.9 |

**A wrong guess: that the sender's pacing was the tail.** A link waits up to 45 ms between small frames when its answers are late, and relays had packets to spare. Capping that gap cost a third more packets and gained nothing that we could see,
so we left the pacing alone. The comparison is weak, because the host's theft differed between the runs. Within each run of four hubs, the slowest hubs were mostly those that lost the most cores.

**Where each way wins.** At 510,000 receipts a second on these machines, 64 direct connections are fastest and cheapest. At 1,000 senders the two ways have the same median second, and relays cost 4 µs more a receipt at the servers.
At 8,000, direct connections had a p99 of 1.7 s and relays 0.1 s. Each of those is one run. On one machine, where packets are cheap, 8,000 direct connections do well.

## Not done

The second sitting, below, has since done the first of these, and the runs on separate machines.

- Direct TCP with shorter timers was not measured, and nor were 100 or 40,000 direct connections on this code.
- No aim has its three runs. On one machine, `market.toml` and `headline.toml` each [missed in their only run](../measurements/earlier-figures.md#with-40000-separate-providers-through-relays). One run of `market-failover.toml` on an overloaded machine [broke the 10 s](separate-senders.md#a-failure-that-is-still-open), and that is unexplained.
- A provider that has no trouble learns of new relays only after up to two hours.
- A gateway behind a relay counts a dead hub as connected, because its channel is still open.

# A second sitting on separate machines

[earlier-figures.md](../measurements/earlier-figures.md#with-40000-separate-providers-through-relays) has three runs of each row. This part has the other runs, and what we learned.

## A link shed vouchers after a rest

We began the rows of four hubs at `6343fce`, and stopped them when a run with no fault left three vouchers unserved:

| Way | Seed | Receipts/s | Unserved | p50 ms | p99 | Median second's p99 | Most cores stolen from a replica |
|---|---|---|---|---|---|---|---|
| relays, with faults | 540693223 | 2,039,485 | 0 | 28 | 130 | 84 | 2.2 |
| control | 446475145 | 2,039,415 | 0 | 16 | 52 | 48 | 1.8 |
| relays | 69356869 | 2,039,540 | **3** | 26 | 80 | 68 | 1.5 |
| relays, with faults | 196212712 | 2,039,457 | 0 | 27 | 154 | 110 | 1.1 |

The run's seconds showed 4,484 more in the warm-up, which the totals leave out. Two earlier runs of one hub had 512 and 536 there, and we had not looked.
Our first guesses were that a relay's queue had changed a pair's order, or that a resident pair's first voucher had been lost. Reading the code supported neither.

The cause was the link's shedder. It divides a period's answers by the period's length, and a period included any time in which the link was idle. A benchmark's sender makes its resident pairs, rests for half a minute, and starts.
So it seemed to be 8 s behind twice in a row, and shed for a second. We take the three later vouchers for those of pairs whose payers had started again from a stale total, but we did not trace them.
A real provider with bursts of traffic would have met the same bug. Since `23a0ea2`, a link that has caught up is not falling behind, and after a second's rest it is judged afresh.
A unit test reproduces the shedding. After the fix, the failed seed and the five other runs through relays left nothing unserved, in their warm-ups either.

**A link stayed with a starved replica that answered** ([since fixed](../bugs/relays/k8-starved-replica.md)). That is our reading of the control that left 419,770 vouchers unserved. We did not record which replica each link used.

## The missed aims

Through relays, the median second's p99 was about 25 ms above a calm control's, for one hub and for four. The aims allow 10 and 25.

**The profile** is of 8 s of the third run of four hubs at `23a0ea2`. The figures are shares of all the machine's cores.

| Machine | Idle | Our code | The kernel, for our threads | The network's tunnel | Our largest functions |
|---|---|---|---|---|---|
| A replica, of 8 cores | 67% | about 16% | about 4% | 5% | checking signatures 4.5%, applying vouchers 1.9% |
| A relay, of 4 | 62% | 9% | 7% | 15% | none reaches 0.9% |
| A generator, of 4 | 19% | 41% | 16% | 18% | polling its calls 2.2%, reading channels 1.6% |

One hub at `898742e` looked alike: its relay was 46% idle, and its generator 29%. So no server is short of CPU, and a relay has no hot function. The generators are the busiest machines.
They handed vouchers over 3 to 10 ms late at p99, against 2 in the control, and that counts as latency. The rest is probably the second trip through the tunnel, on machines that carry 50,000 to 60,000 packets a second.

**The attempts** are one run each, of 20 or 25 s, on experimental builds. None had a violation or an unserved voucher.

| Hubs, and the commit | Attempt | p50 ms | p99 | Median second's p99 | A relay's packets a second, in and out |
|---|---|---|---|---|---|
| 1, `898742e` | None: the three full runs | 17 to 22 | 54 to 70 | 46 to 56 | 60,000 and 46,000 |
| | None, under the profiler | 26 | 87 | 73 | 56,000 and 43,000 |
| | The gap between frames is the whole queueing delay, and not half | 21 | 50 | 42 | 57,000 and 43,000 |
| | A relay polls every 0.5 ms, and not every 1 ms | 21 | 48 | 44 | 60,000 and 46,000 |
| 4, `23a0ea2` | None: the three full runs | 24 to 30 | 72 to 83 | 70 to 73 | 50,000 and 42,000 |
| | A relay polls every 0.5 ms | 31 | 82 | 79 | 50,000 and 44,000 |
| | A relay has two links to each hub, and not one | 25 | 78 | 74 | 51,000 and 43,000 |

No attempt reached an aim, or gained more than the runs differ by, so we kept none. The gap has since been made to open earlier, for [other reasons](pacing.md). At four hubs that saved an eighth of a relay's packets.

## Relays against direct TCP with shorter timers

The rival sets both TCP's shortest retransmission timeout and its longest delayed acknowledgement to 8 ms. Today only the first is set, to 50 ms. It is `a2a294b`, and the next commit removes it.

Each row is one run of 20 s, of `market.toml` with that many providers and one connection each. Relays had 8 machines and their generators 8, and direct generators had all 16.
Cores are all that the machines used, with the kernel and the tunnel. No run had a violation. The rows of 8,000 are of `898742e`, which had the shedder's bug, and the others are of `23a0ea2`.

| Providers | Way | Receipts/s | Unserved | p50 ms | Median second's p99 | Cores: replicas + relays + generators | Packets sent a second: by a replica; by all | Segments resent a second |
|---|---|---|---|---|---|---|---|---|
| 100 | direct, 8 ms | 509,290 | 0 | 17 | 35 | 10.7 + 0 + 10.8 = 21.5 | 15,000; 72,000 | 2 |
| | relays | 509,012 | 0 | 18 | 35 | 9.6 + 5.6 + 8.5 = 23.7 | 9,000; 88,000 | 9 |
| 1,000 | direct, 8 ms | 510,442 | 0 | 74 | 157 | 11.4 + 0 + 17.3 = 28.7 | 37,000; 207,000 | 396 |
| | relays | 508,940 | 0 | 21 | 56 | 9.9 + 11.6 + 12.3 = 33.8 | 9,000; 291,000 | 158 |
| 8,000 | direct, 8 ms | 328,189 | **3,357,394** | 298 | endless | 11.0 + 0 + 22.8 = 33.8 | 63,000; 374,000 | 9,789 |
| | direct, today's timers | 400,970 | **2,266,848** | 166 | endless | 12.3 + 0 + 21.0 = 33.3 | 59,000; 347,000 | 2,600 |
| | relays | 509,032 | 0 | 22 | 47 | 9.9 + 15.8 + 18.9 = 44.6 | 11,000; 712,000 | 12 |
| 40,000, at a fifth of the rate | direct, 8 ms | 101,966 | 0 | 39 | 97 | 10.1 + 0 + 14.9 = 25.0 | 46,000; 269,000 | 1,220 |
| | relays | 101,788 | 0 | 16 | 35 | 6.3 + 8.5 + 8.8 = 23.6 | 6,000; 230,000 | 8 |

**Where each way wins.** At 100 providers, direct connections are as fast, and need fewer cores and no more machines. At 1,000 they still save a seventh of the cores, but took three times as long.
At 8,000 they cannot carry the full rate on these machines. At 40,000, relays are faster and no dearer even at a fifth of the rate.

**Shorter timers lose.** A replica lacks packets, and they add to them. In our one comparison with today's timers, they resent nearly four times as many segments and served 18% less.
The row of 1,000 may owe its latency to them too, since an earlier run with today's timers tied with relays at 69 ms.

**Direct connections did worse at 8,000 than at `f3225d2`,** where they had a p99 of 1.7 s and nothing unserved. The workload differs a little, as it had 40,000 providers on those connections. The pacing, the hub's queue and the shedder all changed in between, and we do not know which matters.

Not measured: 40,000 direct connections at the full rate, and 8,000 after the changes to the pacing and the shedder.
