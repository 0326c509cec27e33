# Fairness between payers: the hub advises, and the link holds back

## Problem

Senders took turns, but payers did not. With the flood of `overload.toml` on the crowd's own connections
(`overload-shared.toml`), the crowd's waits were the flood's: a p99 of 49 ms against 53. Answers come in the order
sent, so the hub cannot let one payer pass another. And a link cannot tell who floods: on one connection a
flooding payer sends 110 vouchers a second, and a busy honest one 600.

## Choices

**Advice, not a fourth outcome.** The first plan was to answer a heavy payer's vouchers unchecked, with "later". But
then each voucher behind one of those must be put off too, or it would overtake it, so both ends need state that
survives a resend, and every client must get that right. We did not build it. `HoldBack` decides nothing. Every voucher
is still answered in order, so R3 to R5 are untouched, and no work is done twice. A provider obeys for the sake of its other
customers. One that does not keeps a backlog, and a backlog goes behind all other senders.

**A pause from a debt, not a window.** With 200 connections to a payer, even one voucher at a time on each is no limit.
So the hub keeps one debt for each payer, and tells whichever sender it answers how long that will take to clear.

**Each intake thread judges for itself.** Every replica's state machine sees every payer, but a thread can only slow its
own connections: a debt that others run up would never clear. The price is that a payer on more threads gets more.

**Only vouchers that raise a total count.** A forgery can bear any name, and a provider can replay a payer's old
vouchers at will, so either would let a stranger have a payer held back. That is why the escrow marks repeats.

**Who surged gives way before who is heaviest.** Plain max-min fairness would slow the whale (60,000 a second) before any
flooding payer (22,000), and on a small hub the crowd's busiest payer too, which alone is 2% of the crowd. So a payer keeps
one and a half times its usual rate, unless a queue stands even so. Usual is the last half minute or so.

## What we tried

Each row is **one run** of an experimental build with switches, on a copy of the workload cut to 10 s, of which the flood
takes 7.5. So the p99 is harsher than the full workload's, where it takes a third. "Off" never holds back and never limits a
backlog. *Served* is the part of the flood's good vouchers that got a receipt. No run had a violation. The Zen 5 was shared
with paused builds, and noisy.

### 1. Late if even a tick's quickest batch is 4 ms late

| Zen 5 | Crowd p50 | p99 | Flood served |
|---|---|---|---|
| shared, off | 17.7 | 49 | all |
| shared | 13.1 | 31 | 99% |
| own connections | 6.7 | 29 | 84% |

**A wrong guess:** that this flood overloads the hub. It served 1.39 million a second with batches taking 3 to 6 ms. Most of the
crowd's wait was in the generator, whose eight cores were full. Also, a payer could run a whole second of its usual traffic
ahead, so a cut took 0.7 s to bite.

### 2. Late if most of a tick's vouchers are; 0.2 s ahead

| Zen 3, half the rates | Crowd p50 | p99 | Flood served |
|---|---|---|---|
| shared, off | 17.0 | 40 | all |
| shared | 7.3 | 21 | 77% |
| shared, late after 2 ms | 6.5 | 21 | 73% |
| own connections, off | 6.3 | 40 | all |
| own connections | 5.7 | 15 | 67% |
| own connections, whose links ignore the advice | 6.5 | 28 | all |
| one payer on one connection, off | 4.2 | 22, and 164 unserved | 160,000 a second |
| one payer on one connection | 4.0 | 8.5 | 31,000 a second |

Good for the crowd, but the single payer got a fifth of what there was room for. After each pause its link started again
from four vouchers and doubled, and we took the bursts for the cause. The link now keeps a window, and shrinks it by a quarter.

With 4 cores a replica on the Zen 5 **it did harm**: 43,690 of the crowd's vouchers were unserved (shared) and 39,837 (own
connections), where off had none, at a p99 of 883 and 52 ms. One cramped tick counted as a standing queue, and when no cut
could be enough, the limits fell to the floor, onto the crowd's busiest payers.

### 3. A queue stands after 64 cramped batches; lateness is blamed only on a surge of over 80,000 a second

The second rule is what keeps a new whale from being blamed for a slow disk. The crowd's p99 on the Zen 5 was 79 ms (shared), 32
(own) and 78 (one payer), and with 6 cores a replica 28,435 were unserved. The machine was slow even before the flood in these runs, but
the traces showed three faults of ours. Cuts came every 20 ms, before the last had worked, and ran down to the floor. That floor, 1/256 of
a thread's traffic, fell with them to 94 a second. And a link took half a second of a flood's *offered* rate, which took 4 s to clear.

### 4. A cut has 100 ms to work, takes at most half of the surge, and is not made if it cannot help

The floor became 500 a second, and a link keeps only as many as it has lately sent.

| Zen 5, now with checker threads and CUBIC | Crowd p50 | p99 | Flood served |
|---|---|---|---|
| own connections, off | 4.2 | 16.5 | all |
| own connections | 5.3 | 18.7 | 83% |
| shared | 7.3 | 22 | 94% |
| one payer (the generator stalled for 0.9 s, and the median was over 20 ms before the flood) | 11.1 | 97 | 166,000 a second |

The hub now had room for the whole flood on its own connections, and we shed a sixth of it for nothing. Most lateness came
in single ticks, or in spells of 0.2 s on all threads at once.

### 5. Three late ticks in a row

This is what we kept.

Its first runs came while the host was short of processors, with a median of about 100 ms before any flood. Their waits
say nothing, but two things showed:

- A new whale on `headline.toml`'s crowd (no resident pairs, 8 s) was never rationed by a thread, however late the log was.
- In a full-length `overload-shared`, **75,339 of the crowd's vouchers were shed**, and 19,909 in a short one with 4 cores a replica.
  Off shed none, at a p99 of 6.2 s. In the full run no thread had cut anyone's usual rate. That leaves as the likeliest cause a busy
  provider's own ration, which knows no usual rates and cut payers to 500 a second. Its floor is now 5,000.

**That was not the cause, or not all of it.** The next full run, with 10 of the 32 cores stolen by the host, still shed 51,636 (0.3% of
the crowd), at a p99 of 2.9 s. A short run with it off, and 7 cores stolen, shed none, at 7.8 s. The next suspect is the link: a payer's
window starts at four whatever it had on its way, so at a round trip of 100 ms one short pause cuts it to 40 a second.
Starting from what is in flight is untried. **The design as kept has no undisturbed run.**

### 6. Two seconds behind

A held payer's window now starts from what it has on its way. That was not enough: on a calm Zen 3, the crowd still lost 319 vouchers under `overload`
and 3,738 under `overload-shared`, and `failover` lost 1,534 with no flood at all. A link refused a held payer's vouchers once it was a quarter of a second
behind, which a busy customer can be after one unlucky pause. Now it must be two seconds behind.

| Zen 3, whole runs, one each | The crowd's unserved | p50 | p99 |
|---|---|---|---|
| `overload`, before; after | 319; **0** | 5.3; 5.6 | 118; 43 |
| `overload-shared`, before; after | 3,738; **0** | 6.5; 7.3 | 249; 212 |

The price is that a flood can leave up to two seconds of itself behind. At `6658775` on the Zen 3, p99 in the three seconds after the flood was 29, 23 and 12 ms, and 47, 20 and 8 when it shared connections. Before it, 6 to 24.

## The profile

`overload` on a calm Zen 3, with its flood made to last 50 s, by a timer's samples of all cores. The hub served 1,017,000 a second, 617,000 of them the flood's.

| | Before the flood | During it |
|---|---|---|
| The crowd's p50; p99, ms | 4; 10 to 11 | 11.6; 37 |
| Checking a batch, with any wait for a checker, p99 | 1 | 6 to 9 |
| A batch's way through the log, p99 | 5 | 9 to 18 |
| Cores: intake, of 12 | 9.7 to 9.9 | 9.5 |
| Checkers, of 9 | under 0.3 | 4.6 |
| The generator, on 8 and three guests | 8.0 | 8.0, with three times the signing |

Signatures are 41% of an intake thread's time, and the kernel 29%. No stage stalls: no sync took over 12 ms in the flood's seconds that we read, which were every third. **The hub is simply full, and by its own choice.**
It gives the flood whatever does not make the log 4 ms late. So a crowd's voucher is checked among 256 where it was among some 20, and waits behind such batches at each step.
To meet 20 ms the flood would have to be cut well before that, and [attempt 4](#4-a-cut-has-100-ms-to-work-takes-at-most-half-of-the-surge-and-is-not-made-if-it-cannot-help) showed what
that does to a burst for which there is room.

The crowd's p99 also grows as a flood goes on, from 22 to 28 ms in its first ten seconds to 29 to 90 after twenty. We take that to be the flood becoming usual, as it is meant to after half a minute.
Two more attempts, changing every 2 s in that run, gave a p99 in the median second of 33 ms ([a batch may wait for each checker](after-a-failover.md#when-all-clients-are-cut-off)) and 34 (and longer turns for batches), against 39.

On the Zen 5, with 11 cores stolen, 54 of the crowd's 18 million vouchers were unserved in one run. With 17 stolen and a flood of a minute, over 1% were.

## Not done

- The losing attempts were not committed, and no row was repeated.
- The cost to a hub that is not overloaded, one table look-up a voucher, was not timed alone.
- A single flooding payer may still get much less than there is room for: no undisturbed run since attempt 2.
- If a link's own window is the limit, as at a long round trip, the hub sees no strain, and that link's payers queue behind each other.
- The simulation never overloads a hub. Its busy story makes the advice up, so it runs the link's side and the counting, but no cut.
