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
**Three still left vouchers unserved.** Those were due in the first seconds of service, when the outage had lasted about the 12 s that a sender's queue holds. So we attribute them to [that open bug](k16-outage-longer-than-the-queue.md).

The search showed no gain that stolen cores do not explain, and was not kept. Nor was the shorter wait at a starting replica. By the count of reconnections, it sent clients away only in its third run, which was by far its worst.

## Against 0.2.0

`a20ee27b` and `c877684f` took turns on the whole of `backlog.toml`, and had one turn each on `gray.toml`. Neither had a violation there, and the longest waits were 2.2 and 2.1 s.

| Build | Seed | Prompt after, s | Most receipts in a second | Unserved | Promises broken | Cores stolen |
|---|---|---|---|---|---|---|
| `a20ee27b` | 1212173343 | 15.3 | 1,296,000 | 6,340 | 2 | 0.0 |
| `c877684f` | 3707597218 | 9.5 | 1,596,000 | 0 | 0 | 0.3 |
| `a20ee27b` | 1906365836 | 10.7 | 1,362,000 | 0 | 0 | 0.0 |
| `c877684f` | 1587774864 | 9.1 | 1,708,000 | 0 | 0 | 0.0 |
| `a20ee27b` | 3423378534 | 16.3 | 1,290,000 | 1,964 | 2 | 0.6 |
| `c877684f` | 4042385951 | 9.2 | 1,693,000 | 0 | 0 | 0.1 |

These ran once, on `372106f4` alone.

| Workload | Seed | Cores stolen | Result |
|---|---|---|---|
| `market-failover.toml` | 4002813504 | 0.1 | No violation. The longest wait was 1.52 s |
| `lagging-follower.toml` | 2573064639 | 0.4 | No violation. The longest wait was 4.9 s |
| `recovery.toml` | 2291668255 | 2.5 | **One violation:** after the follower's death, service was not prompt for 15.9 s, and the follower took 11.9 s to return. We attribute that to [a lack of room](../replicas/k15-no-room-after-a-failure.md). After the power cut it was prompt in 14.8 s, and 505 were unserved |

**The test.** `a_link_that_has_caught_up_sends_few_frames_while_others_may_be_behind`.
