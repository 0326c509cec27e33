# One rule for pacing, and `market.toml` on one machine

## The problem

The first run of `market.toml` through relays on one machine had a p99 of 2.2 s, and 221,078 vouchers unserved. We suspected that the hub's holding back of payers misfired on relays' links.
A link's pacing was a suspect too. It had three gaps, two moving averages and fifteen constants, each added for one earlier measurement ([tail](tail.md), [full network](full-network.md)).

## Where the time went

These are single runs of 18 to 20 s on a 32-core Zen 5, in this order, from a build with switches. The data was on a memory disk, so that the shared disk could not hide the rest. None had a violation or an unserved voucher.

| Each row adds to the one above | Cores stolen | p50 ms | p99 | Median second's p99 | The generator's own lateness at p99 |
|---|---|---|---|---|---|
| `444258d` | 0.3 to 1.5 | 10.2 | 96 | 50 | 16.6 |
| The ledger, validators and claimants get only idle time | 0.3 to 2.2 | 10.2 | 39 | 33 | 5.7 |
| A fixed gap of 2 ms, in place of the old pacing | 0.1 to 0.7 | 7.6 | 39 | 31 | 5.6 |
| Instead, a gap of half the queueing delay | 0 to 1.1 | 7.5 | 29 | 27 | 3.7 |
| A core for each generator thread, and relays poll every 1 ms and not 0.5 | 0.1 to 0.3 | 6.4 | 17.6 | 16.9 | 1.3 |

**So most of the tail was the benchmark's own.** The bad seconds came with each root, when four validators and the claimants took turns from the generator. `headline.toml` had kept them out of its way, but only because it gives a replica 8 cores and not 6.
The last row changes two things at once, and had the calmest host, so we cannot say which counted most.

The old pacing cost 2.6 ms of the median. It is in every commit before `4d1fed1`.

## The rule

It was handed to us that a sender should follow the delay that it measures itself, against one target. We considered three forms.

| Option | |
|---|---|
| A fixed gap | It did as well on loopback. But it has no answer to a network that runs out of packets, where a trial with a fixed gap collapsed and the old pacing did not |
| A window that shrinks with the delay, as in Swift | Most senders have one voucher in flight, so a window cannot slow them. A slow disk would also shrink every window, and so turn latency into lost throughput. Not built |
| **A gap of half the queueing delay beyond 1 ms** | It has three constants. A caller that waits for each answer is never delayed, because the gap is shorter than its latency |

Only the newest sample counts. An average would go on delaying vouchers after a stall had ended, and the old code needed two caps for that. A gap of the whole delay beyond 2 ms, with the generator's beat doubled, saved 6% of the generator's CPU and had a worse tail
(64 ms against 49 in the median second, on the real disk while it was slow).

## What a failover showed

A provider's queue held 65,536 vouchers, which is 3 s of the largest provider's traffic. In one run a leader was paused while the third replica was still catching up, and that provider shed 73,973 vouchers. The queue now holds 2^20.
The next two runs lost none. In both the third replica was back in time, so they do not test the larger queue.

## The profile

At 510,000 a second the machine uses about 27 cores: 12 for the generators, 8.4 for the relays, 5.6 for the replicas and 1.5 for the rest. It carries 875,000 TCP segments a second, which is about three for each exchange.

| Percent of all samples, in 3 s with a root | Our code | The kernel |
|---|---|---|
| Generators | 19.1 | 12.3 |
| Relays | 10.3 | 13.7 |
| Validators' checks | 11.3 | |
| The hub's intake | 4.9 | |

No function of the generator has over 1.1%, and signing and hashing together have under 2%. The rest is the first touch of each layer of a sender that has been idle: its provider, link, channel, TLS state and socket.
About 45% of vouchers come from senders too quiet to share a frame at any tolerable gap, so longer gaps save little CPU.
