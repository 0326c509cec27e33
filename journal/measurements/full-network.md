# A full network: lost frames, and gaps that were too short

## Problem

On [separate machines](separate-machines.md#the-machines), p99 at 500,000 a second was near 200 ms on nearly every hub, with half of its cores idle. A bare round trip's p99 was a tenth of that.
We had put it down to the network, and never asked why it should be just 200.

The kernel's counters said why. The generators' machines **dropped 0.5 to 1.8% of what they sent,** at the queue of their tunnel. And a small frame often travels alone, since a late link waits for its answers.
No later packet shows that it is missing, so it waits for TCP's timer, which Linux keeps at 200 ms or more.

## A shorter timer

Since Linux 6.15 a socket may choose. Four hubs ran side by side on `fleet`'s traffic without resident pairs, each with one setting, and the settings moved round between runs. Each figure is one hub's p99 in ms, over 15 or 25 s.

| The least timer, ms | 50,000 a second, with 1% lost on purpose | 510,000 a second | The same, in four later runs |
|---|---|---|---|
| 200 | 230, 316, 204 | 285, 7,848, 660, 1,085 | 169, 170, 180, 221, 291, 292, 293, 299 |
| **50** | 74, 78, 146 | 180, 170, 354, 180 | 173, 177, 188, 211, 218, 311, 387, 2,008 |
| 25 | 50, 79, 52 | 281, 389, 253, 214 | |
| 10 | 67, 49, 33 | 332, 391, 270, 986 | |

The first column is the finding. The second looked like one, **and the third took it back:** at full load the machines differ more than the settings do. In one more run it was 172 and 154 against 142 and 1,254.
We kept 50 (`bba74ca`). It is the shortest that outlasts a delayed acknowledgement, so it resends little that was not lost, into a network that is full already. An older kernel keeps its 200.

## A longer gap

So the losses had to go, and they come of too many packets. With timers in the build, a batch took 7 to 11 ms through the log at the median, and a frame 37 ms there and back.
Links were swinging between their short gap and [waiting for all answers](tail.md#a-third-look-second-by-second). We changed the rule every 3 s within runs of 105 s, and left out the first second of each change.

**A wrong guess: that the waiting was the trouble.** Spacing by at most 16 ms, and never waiting for answers, gave a p99 of 2.3 s in the median second, for 129 ms. Waiting for at most 40 ms gave 206, and ten entries in flight 154.
What helped was the gap that follows the *standing* lateness, since it moves slowly and holds when all is answered. It had stopped at 8 ms.

| p50; p99 ms, in the median second | Up to 8 ms | 5 × the lateness beyond 1 ms | 9 × that beyond 5 ms, as kept |
|---|---|---|---|
| Two hubs | 31; 115 and 40; 104 | 21; 52 and 32; 89 | |
| Again | 39; 151 and 34; 120 | 27; 76 and 28; 84 | |
| Again | 43; 142 and 42; 124 | 35; 78 and 47; 135 | 29; 79 and 42; 123 |
| Again | 47; 153 and 39; 127 | 43; 108 and 28; 90 | 40; 120 and 32; 99 |
| One Zen 5, `headline` without resident pairs, 4 cores stolen | 34; 80 | 27; 66 | 28; 72 |
| The same at 0.7 of the rate | 17; 41 | 18; 51 | 18; 48 |

So **holding frames for longer makes even the median shorter.** A limit of 16 ms gained little, and steeper rules, or limits of 25 and 70 ms, did about as well as these. The last row is the price: when lateness has another cause, the gap only adds to it.

We kept the rule that starts later, since it leaves a hub that is within 5 ms alone. Two guards are judgements, and were not shown to help:

- The gap is at most eight of the link's quickest answers. On a starved Zen 5 it made no difference, since the quickest took 8 ms.
- It does not apply after eight frames that each left alone. Such a caller waits for every answer, and would be cut to 22 a second for nothing. In the last four runs above it gave 79, 123, 120 and 99 with this guard, and 105, 136, 140 and 72 without.

We looked for harm on one machine that is mostly calm: twelve of 8 cores, each running a quarter of `headline` with two cores a replica, at 100,000 to 190,000 a second. The median second's p99 was 26 to 68 ms before, and 23 to 77 with the rule as kept;
it was lower on seven and higher on five. Later we had a calm Zen 5 of 32 cores, and ran `headline` by turns:

| | p50 ms | p99 | p99.9 | max |
|---|---|---|---|---|
| `5bb3f61`, before both changes | 4.9; 5.4; 4.1 | 41; 25.5; 19.6 | 98; 58; 83 | 144; 92; 119 |
| `de57eb3` | 6.3; 4.5; 4.0 | 23.0; 21.6; 18.9 | 37; 44; 35 | 84; 88; 71 |

That shows no harm. It does not show a gain, since [the disk](cold-disk.md) decides more, and later runs of the second were worse.

The first try of that stalled on all twelve. Our experimental build let batches wait for three checkers, and so small a replica has none. The real one counts them.
