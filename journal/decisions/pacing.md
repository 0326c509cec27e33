# One rule for pacing, and `market.toml` on one machine

## The problem

The first run of `market.toml` through relays on one machine had a p99 of 2.2 s, and 221,078 vouchers unserved. We suspected that the hub's holding back of payers misfired on relays' links.
A link's pacing was a suspect too. It had three gaps, two moving averages and fifteen constants, each added for one earlier measurement ([tail](../measurements/tail.md), [full network](../measurements/full-network.md)).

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
| A gap of half the queueing delay beyond 1 ms (`4d1fed1`, replaced in `59ce194`) | A caller that waits for each answer is never delayed, because the gap is shorter than its latency. It was too weak: see below |
| **Three times that delay, up to 8 ms, and half of it beyond** | It has four constants. It keeps the one part of the old pacing that a measurement justified |

Only the newest sample counts. An average would go on delaying vouchers after a stall had ended, and the old code needed two caps for that. A gap of the whole delay beyond 2 ms, with the generator's beat doubled, saved 6% of the generator's CPU and had a worse tail
(64 ms against 49 in the median second, on the real disk while it was slow).

## A wrong guess: that half of the delay would do

It won on the Zen 5, whose generator had time to spare. But with that gain a sender must be 17 ms late before it leaves 8 ms between frames. So a machine that is short of CPU settles at a high latency.
`headline.toml` had become slower on a machine without AVX-512, and this made it worse. We ran it there for 10 s without resident pairs, on a memory disk, in three rounds with `47f7921`, from a build with switches.

| | Median second's p99, ms | Longest wait, ms | Cores stolen |
|---|---|---|---|
| `47f7921` | 40; 14; 22 | 99; 33; 57 | 3.6; 0.0; 1.4 |
| Half of the delay | 52; 31; 35 | 869; 986; 345 | 0.9; 0.2; 0.6 |
| That, without the listener's schedule | 30; 26; 32 | 70; 79; 64 | 0.3; 0.5; 0.4 |
| Three times a moving average of the delay, up to 8 ms | 20; 30; 19 | 278; 511; 316 | 0.1; 1.1; 0.1 |
| That, without the listener's schedule | 21; 31; 18 | 75; 95; 54 | 0.0; 1.4; 0.1 |
| That, with the schedule, and the generator's threads not pinned | 19; 34; 22 | 189; 367; 128 | 0.0; 1.2; 0.0 |
| **Three times the newest delay, up to 8 ms** | 18; 39; 22 | 207; 474; 335 | 0.0; 1.1; 0.1 |
| The moving average, with 14 generator threads for 11 | 17; 48; 17 | 426; 337; 422 | 0.0; 1.4; 0.0 |

The higher gain takes back a third of the p99, and the average adds nothing. In the rows with the higher gain, a frame leaves at once from 32 vouchers and not from 16.

**The longest waits were the listener's.** Every `headline` run had had some of 1.2 to 1.7 s. A busy thread used up its round of 2 ms, so its connections queued, in an order weighted by their providers' rates.
One turn then put a quiet provider last for seconds, because we had left out a rule of start-time fair queueing: virtual time jumps to the latest finish when a busy period ends.
We added that rule, and gave the classes that no flood can fill eight times the credit. The table is from before both.

## What a failover showed

A provider's queue held 65,536 vouchers, which is 3 s of the largest provider's traffic. In one run a leader was paused while the third replica was still catching up, and that provider shed 73,973 vouchers. The queue now holds 2^20.
The next two runs lost none. In both the third replica was back in time, so they do not test the larger queue.

## A machine that is too slow

`4d1fed1` also ran three whole workloads on 32 cores without AVX-512, where the generator is full. They came before the [fair queue](fair-queue.md), and what was unserved was probably shed after a hub had asked for its payer to be held back.

| | Cores stolen | p50 ms | Median second's p99 | Unserved | Violations | Slowest root, s |
|---|---|---|---|---|---|---|
| `market` | 3.1 | 148 | 1,868 | 82,830 | 0 | 47 |
| `market`, on a memory disk | 0.3 | 22 | 150 | 0 | 0 | 57 |
| `market-failover` | 0.4 | 48 | 270 | 4,197 | **547** | 27 |

The roots are late because validators get only idle time, and there is none.

We tried to make the generator cheaper: a call's future borrows its submission, and flows are read ahead so that their cache misses overlap. **It made no difference that we could measure:** 12.15 cores against 12.19.
A busy thread batches more as it falls behind, so its CPU time says little about its cost.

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
