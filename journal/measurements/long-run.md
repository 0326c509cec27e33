# A long run of the simulation

This is a record of past runs. The seeds that it calls open were replayed at 73de72d and passed, two of them only by the 20 s that a short lease is allowed. [docs/limitations.md](../../README.md#known-issues) has what is open now.

Commit 8cc73ee ran **20,630 fresh seeds**, from 920,344,061 up, in one block of seeds for each of six machines. Of every 500, 200 were `faults`, 70 each `gray` and `amnesia`,
30 each `busy`, `validators`, `dead-hub` and `retire`, and 20 each `theft` and `restore`. **Six failed.** None lost data or gave a wrong answer.

| Seeds | What happened | State |
|---|---|---|
| `gray` 920344268, 920844291 and 920747318 | A voucher waited for over 10 s. In the first two, the replicas were 200 ms apart, and an early voucher was held and then met a fault: 10.2 and 10.3 s. The third was as far apart, and waited 12.3 s from the start of the run, with no fault on the hub | Open |
| `faults` 920644568 and `gray` 920844800 | A replica was not seen to serve before the run ended, about 10 s after its fault. The append window was often full, so a tiny threshold probably slowed its catching up | Open |
| `restore` 920844557 | Faults delayed a payer until the hub was frozen, and the story did not expect the ledger's refusal | The story was wrong, and is fixed |

Earlier versions of the same day's changes ran about 40,000 seeds more, which found these:

| Seed | What happened | State |
|---|---|---|
| `dead-hub` 877334634 | A lying peer held up three refills, and [the last root was lost](../decisions/hedged-calls.md#the-same-lesson-at-the-validators) | Fixed |
| `amnesia` 405372343 | A leader counted its time without a quorum as a failure to commit, and handed over as its followers returned | Fixed |
| `gray` 405272794 | A leader handed over for steal time to a follower that needed a checkpoint | Fixed |
| `faults` 404872653 | A slow catching up, as above. It also fails on 12983a4 | Open |
| `theft` 677918115 | The same mistake in the story | Fixed |
| `faults` 311900464 | A voucher waited too long, before the last two fixes to handovers. It was not examined | Open |

One suspicion is untested. Before [the delay of a hedge followed the slowest poll](../decisions/hedged-calls.md), 24,920 seeds had no failure of the first two kinds.
Any change reshuffles the seeds, so that may be chance, but it is the first thing to try.

## A second run, with relays

Commit 586abe3 ran **26,867 fresh seeds** of all ten stories, 2,814 of them `gray`. **Fourteen failed.** None lost data or gave a wrong answer.

| Seeds | What happened | State |
|---|---|---|
| `gray` 1203700008, 1207310000 and 1203350030 | Waits of 21.0, 14.6 and 13.9 s, with five replicas 200 ms apart. The leader lost its large packets while a second replica was sick. The handover failed, and an election chose one of the two sick replicas. In the last two, a healthy winner was first deposed within 200 ms, and then the old leader won | **Open: a fault of the system** |
| `gray` 1205020006 and 1202460119 | 12.9 and 10.7 s, 200 ms apart, with half of the flows dead | Open |
| `gray` 1208520055, 1202470125 and 1205620049 | 11.1, 10.04 and 10.02 s, 200 ms apart. Each voucher was sent shortly before a fault on the hub | Open |
| `faults` 1206220011 | A hub whose lease had run out served 20.5 s after the last fault, and 20 s are allowed. All four validators needed a refill, which began 7 s after they had asked | Open |
| `gray` 1207900056 | A replica was not seen to serve before the run ended. The append window was often full, as in the slow catching up below | Open |
| `busy` 1205710001, 1206220020 and 1204830077, and `relays` 1205410061 | The run never ended. The library shed a held payer's voucher at once, and the simulated provider retried with no backoff, which stopped the clock | The simulated provider was wrong, and now waits 50 ms. These four pass, as do 2,061 fresh seeds of the two stories |

Every one of the `gray` waits was of a voucher that was finally refused as early, so it includes the library's hold of up to 3 s.

### The hedge was not the cause

Three builds ran fresh `gray` seeds. Counts this small show no difference, so the delay of a hedge still follows the slowest poll.

| Build | Seeds | Waits over 10 s | Replicas that caught up late |
|---|---|---|---|
| fc68c6a | 5,715 | 3: 1102160052, 1303370040, 1304500035 | 2: 1306020007, 1306610032 |
| The same, but the hedge follows the fastest poll | 5,573 | 5: 1102540081, 1304320016, 1304600037, 1306430048, 1308830039 | 1: 1102520047 |
| 586abe3 | 5,429 | 5: 1305010027, 1305620031, 1306810025, 1308030020, 1308330031, all of 10.3 s or less | 2: 1102310071, 1102650075 |

### The hold was too long, but that was not the cause either

All four waits of the first run also ended in a refusal as early, 0.15 to 0.34 s too late. The hold is meant to last 3 s, but its backoff could stretch it to 3.75 s.
Its last copy now leaves at 3 s. With that change alone, 8cc73ee passes the three `gray` seeds. But any change reshuffles a seed, and the table shows no fewer failures.
In `gray` 920747318 the hub's first root took until 10.3 s. In `faults` 311900464, which still fails with that change, a hub whose lease had run out waited for refills and served after 16.7 s, and the hold followed.

We did not end the hold at a fixed time after the submission. That would pass more seeds by refusing honest vouchers whose predecessors a failover had delayed.

### The slow catching up is the simulation's thresholds

In `faults` 920644568 and `gray` 920844800, the leader had drawn a window of **one append** and a read size of one byte, which is **one entry to an append**. A follower then gains
one entry for each round trip and sync: 346 entries took about 9.5 s, or 36 a second. The log grows by 18 or 19 a second. So a follower that is 25 s behind
needs about 25 × 19 / (36 − 19) = 28 s, and the run ends about 10 s after the fault. A real replica has 64 appends of 1 MiB in flight.
We confirmed the thresholds for those two seeds only. `faults` 404872653 has the same symptoms. The thresholds and the check are unchanged, so such seeds still fail.

## `gray.toml` and `validators.toml` on machines that were too small

We ran each three times at `fc68c6a`, with the whole fleet and the generator on one 8-core virtual machine. That saturated it: the median latency was 41 to 145 ms with no fault.
No run had a violation or an unserved voucher, and no wait was over 5.1 s.

| Workload | Longest outage in each run, s | |
|---|---|---|
| `gray.toml` | 1.7, 2.0, **14.3** | The last came after a replica's restart, on a machine whose host took 1.9 cores. Half of the flows cost 1.7 to 2.0 s |
| `validators.toml` | 1.4, 3.5, **13.7** | An outage lasts until the last second in which 1% waited over a second. No wait was over 1.8 s |

So these runs show right answers, and do not show the limits on outages.

## A third run

After [the changes to elections](../decisions/elections.md), **20,400 fresh seeds** of all ten stories ran, in blocks from 2,000,010,000 up. The build did not yet have layered checkpoints or the hubs' fair queue.
**None missed a limit on time, lost data or gave a wrong answer. One failed,** `faults` 2004010769. Its intruder took a relay's unasked `CutOff` for the reply to its query.
The simulated intruder was wrong, and now reads on to the real reply.

| Story | Seeds | Longest latency, s | Allowed |
|---|---|---|---|
| `gray` | 3,200 | 8.3, and 12 seeds reached 7 | 10 |
| `relays` | 1,200 | 8.8 | 10 |
| `faults`, `amnesia` and `busy` | 11,600 | 16.3 | 10, or 20 if a lease can have run out |

Two tails are still close to their limits. When half of the flows of every relay are dead, a client can wait 5 s at a relay that answers probes, and an early voucher is then held for 3 s.
One `relays` seed in another 1,000 took 9.1 s. And a hub whose lease has run out, and whose validators all need a refill, took up to 17.8 s in an earlier run.

## A fourth run

At `23a0ea2`, which has layered checkpoints and the fair queue, **20,520 fresh seeds of the ten older stories all passed.** They ran in blocks from 2,500,020,000 up.
The longest latencies that we collected were 9.3 s in `gray` and in `relays`, of the 10 allowed, and 19.4 s in `faults` (2514020021), of the 20 allowed if a lease can have run out.

**Of 304 seeds of the new story `overload`, seven failed.** None gave a wrong answer. In each, a voucher of the flooded provider's usual payer was shed exactly 10 s after the leader's death.
For those 10 s a link lets held payers queue without a limit, so the flooding payer filled their room. When that time ended, the link refused every held payer.
`66614c0` refuses only a payer that has its share of the room. That cures 2500010005, 2507010000, 2526010006, 2530010002 and 2539010003. **2502010007 and 2515010003 still fail.** The 20,520 were not run again after that change.
