# After a power cut, links that had caught up slowed the backlog of the others

State: fixed
Found by: the benchmark, with `backlog.toml`
Cost: For 10 s after an outage whose backlog took over two seconds to clear, a voucher may wait 300 ms for its frame.

**How it showed.** After a power cut of 8 s, new vouchers were not prompt until 15 to 19 s after the power's return. The hub served about a million a second at first, and fewer as time went on.

**The cause.** A link spaces its frames by the delay that it sees. The fair queue answers promptly whoever has no backlog, so each link that caught up went back to a packet and a proof for every voucher.

**The fix.** A link whose backlog outlasted the first two seconds of answers, at an endpoint that told it to slow down, sends a small frame only every 300 ms until 10 s after the outage.

## Every run

`backlog.toml` was cut to 30 s, on 32 cores of an AMD EPYC. Each cell has three runs. Times count from the power's return, and the last replica served after 3.4 to 4.9 s.

| Build | Prompt after, s | Unserved | Runs with a violation | Cores stolen |
|---|---|---|---|---|
| Before | 18.7, 15.1, 16.6 | 92,540, 6,012, 14,806 | 3 | 0.4, 0.1, 0.2 |
| A large backlog looks for room although it shrinks | 18.5, 18.3, 17.6 | 67,393, 56,135, 52,368 | 3 | 1.1, 1.9, 0.5 |
| That search, and the gap after any outage of 3 s | 17.0, never, 10.1 | 7,446, 235,113, 33,041 | 3 | 1.6, 3.2, 0.0 |
| The same, and a starting replica keeps its clients for 0.5 s, not 2.5 | 11.3, 9.8, 12.5 | 0, 0, 116,672 | 1 | 0.6, 0.0, 0.7 |
| **The fix** | 13.1, 10.5, 12.6 | 55,078, 0, 6,941 | 2 | 1.8, 0.3, 1.9 |
| The fix and the search | 10.6, 9.5, 12.7 | 0, 0, 5,423 | 1 | 0.5, 0.2, 0.9 |

With the fix the hub reached 1.4 to 1.6 million a second, against 1.2 at most. In all six runs it was prompt within 10 s of having a majority.
**Three still left vouchers unserved.** Those were due in the first seconds of service, when the outage had lasted about the 12 s that a sender's queue holds. So we attribute them to [that open bug](bug-k16-outage-longer-than-the-queue.md).

The search showed no gain that stolen cores do not explain, and was not kept. Nor was the shorter wait at a starting replica. By the count of reconnections, it sent clients away only in its third run, which was by far its worst.

**The test.** `a_link_that_has_caught_up_sends_few_frames_while_others_may_be_behind`.
