# Why honest callers still waited under a flood

## The problem

The first runs of `tests/attacks/run listener` (see [listener.md](listener.md)) were not reliable. In one, established providers behind the relay
lost 1,032 of 26,836 vouchers to a flood of forgeries. In others, newcomers or new roots missed the 10 s.

On four and on two cores with a raised priority, the same code passed. So we ran the whole fleet and the attacker on one core, which made newcomers fail in nearly every run.
All figures are single runs of the unoptimised build, on a shared machine with a load average of 70 to 160.

## A relay refused where it should have queued

A link is first in, first out. Above a backlog of 4,096, the relay answered "again" to all beyond a provider's allowance, or beyond four vouchers for a new provider.
A provider that is told "again" sends nothing until all its earlier vouchers are answered. It therefore got one allowance for each round trip, and an allowance
is two seconds' worth at most. Once the flood made a round trip longer than that, the provider fell ever further behind. We found this by reading, and did not reproduce the 1,032.

The rule could not tell a flood from an honest failover either. It gave a new provider four vouchers for each round trip, and eight rounds of "again" make a client reconnect.

Now the link's own queue holds 512, and the rest wait in a queue for each channel, from which the link takes turns as its window has room.
A larger threshold or allowance would only have moved the point at which this happens, so we did not try either.

## The listener's shares left out most of a hub's time

A round gave the registered and the anonymous class 0.25 ms each. But between two rounds the thread checks a batch of signatures, and a batch of forgeries takes many times as long.
So those classes had far less than their eighth. After a failover 800 flooders reconnect at once. A trace showed that a newcomer was welcomed, that its ping then went unanswered
for 0.8 s, and that it left for the other replica, over and over. Each of the two classes now gets an eighth of the time that the last round really took.

| On one core | Newcomers at the hub that were served, of 41 | Slowest of those |
|---|---|---|
| Before | 36, 35 | 5.7 s |
| Only the anonymous class gets its eighth | 32 | 0.2 s |
| The same, and a large first frame joins the desk's backlog line | 36, 33, 34 | 5.0 s |
| Both classes, with that change to the desk | 41, 41 | 5.2 s |
| Both classes, and the desk as it was (kept) | 41, 41, 41 | 1.5 s |

The change to the desk was a wrong guess, and we dropped it. Two more runs with it are left out, because their attacks never got started.

## The client reordered calls

Each call that found no link to its hub looked the hub up by itself. When the first lookup ended, new calls went straight to the link, ahead of those still waiting.
The overtaken vouchers were then refused as superseded. The suite had been changed to connect first, which hid this. Calls now keep their order, and the suite no longer connects first.

## What is left

- **What a link has already sent cannot be overtaken.** Each of six links has at least 4,096 vouchers on their way, and under a flood most are forgeries.
  On one core, established providers behind the relay waited 4.2 to 9.3 s in six runs, and one run with the change to the desk lost 28 of 27,265.
  The one run of the old code on one core took 3.2 s, so this got worse there. On four cores, one newcomer behind the relay once waited 8.3 s, and we do not know why.
  We tried cutting the window to 512 while answers took over a second. The slowest then waited 4.9 and 8.0 s in the two runs with a full attack, which is no clear gain, so we dropped it.
  The first window is sent before any answer can be late. A smaller first window should help, but it would limit a relay that is far from its hub.
- **Late roots were not reproduced,** on two cores or on one. Sealing and certifying run at a lower priority, so other programs on the same cores would delay them most. That is a guess.
- **The 2,409 reconnections of `overload-shared.toml` are not explained.** That workload has no relays. One more run at scale 0.1 had none.
