# A long run of the simulation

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
| `dead-hub` 877334634 | A lying peer held up three refills, and [the last root was lost](hedged-calls.md#the-same-lesson-at-the-validators) | Fixed |
| `amnesia` 405372343 | A leader counted its time without a quorum as a failure to commit, and handed over as its followers returned | Fixed |
| `gray` 405272794 | A leader handed over for steal time to a follower that needed a checkpoint | Fixed |
| `faults` 404872653 | A slow catching up, as above. It also fails on 12983a4 | Open |
| `theft` 677918115 | The same mistake in the story | Fixed |
| `faults` 311900464 | A voucher waited too long, before the last two fixes to handovers. It was not examined | Open |

One suspicion is untested. Before [the delay of a hedge followed the slowest poll](hedged-calls.md), 24,920 seeds had no failure of the first two kinds.
Any change reshuffles the seeds, so that may be chance, but it is the first thing to try.
