# The independent check on a slow host

CI refused a change because the independent check failed while the host was about twice as slow as usual. Its output did not say why.
We ran it on six cores of which the host stole over half, and it failed in both of two runs. No failure was a wrong answer or a loss.

| What failed | Cause | What we did |
|---|---|---|
| The 10 s, in both runs, with waits of 13 and 24 s | The recorder was saturated. While a hub was away, each of its links opened a TLS connection every 50 ms, and handshakes were 40% of the recorder's time | The arithmetic of a handshake runs on another thread |
| The same | A stall of the recorder ran out every link's 2 s of silence, and the new handshakes caused the next stall. In a later run it sent no voucher for 7 s after its load began, and none to a replica for 14 s, and blamed the hubs | A client's timeout does not count a stall of the recorder of 0.25 s or more. The dates of blocks are now judged too |
| The same | One Python process carried every link of every group, so its stall was a split of them all | Each node has its own process of proxies, without asyncio |
| The 10 s, with a wait of 32 s | The seed dealt the ledger an ambush and then a loss of power, which together outlasted the hub's lease of 30 s. The hub rightly stopped, and the check ignored that the promise needs a lease | The time without a lease is excused, but only if the ledger lacked a majority and the next root would otherwise have come in time, and for at most 10 s after the outage |
| `no_leader_is_deposed_for_its_validators_faults` | A stall of half a second starts an election, and a leader must hand over if its syncs are slow or its host steals its time. The check blames any change on the validators | Nothing. It needs a machine that does not stall |

No fault or voucher changed.

We first also left up to 20 s of the recorder's stalls out of each wait. The review found that a real outage of 30 s could then pass, so that was undone, and every wait counts in full.
Two more changes were undone as less strict: links that took turns at a replica that was not serving, and an excuse for a change of leader soon after a stall.

Reading found more that could fail by chance. We saw none of these fail:

- `test_checker` doctored the last `CannotPayFee`, which can be one that the check rightly ignores. It now doctors all of them.
- It doctored a receipt that a query may have shown too, or that a hub may have given after its freeze. It now picks one that is neither.
- A frozen hub that came back had 10 s to read of its freeze, during the ledger's own faults. Nothing promises that, so the story now asks until it has, within the 60 s of any recovery.
- The validators might not have been dealt all six faults before the load ended. They now always are.
- A disk was copied 50 ms after its node was told to stop. The copy now waits until every thread has.
- The first story to end was checked, on four cores, while the others still played. Checking now waits for all.

A run that fails now ends with its story, its seed, the broken promise and the first evidence.

With these changes and those that were undone, the check passed on the same six cores, while the host stole more. Four of its eight runs had waits of over 10 s, and so would fail now: it needs its cores, and `check` gives it the whole machine. One cause was the system's own: each stall of half a second
restarted the 10 s after which a leader that has lost the ledger hands over. Two of eight such leaders stayed for 27 and 30 s, and at about 42 s the story's hub would have been frozen.
