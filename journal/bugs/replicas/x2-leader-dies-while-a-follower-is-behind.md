# If the leader dies while a follower is far behind, the hub waits until that follower has caught up

State: open
Symptom: If the leader of three replicas dies while another has just returned, or is too slow even for checkpoints, payments wait until that one has caught up, which can take over 10 s.
Found by: fault workloads under load

**How it shows.** A follower was paused for 60 s at 520,000 vouchers a second and 50 million pairs, and the leader was killed as it woke. There was no receipt for 22 s. No answer was wrong.

**The cause.** A commit needs both of the replicas that are left, and Raft lets a follower store a new entry only once it has all the older ones, or a checkpoint. An answer also needs that follower's results (R8), which it has only once it has applied them all. So the outage lasts as long as the slower of the two.

**What was done.** Three things that lengthened it are fixed: [long transfers stalled](../relays/r7-long-transfer.md), [large appends timed out](../relays/r3-narrow-link.md), and [the new leader resigned to that follower](d6-resigning-too-soon.md) and fell silent.
Also, only the leader kept its log for a follower that was away, so its successor had to send a whole checkpoint and wait until that was restored. Every replica now keeps that log, up to twice the size of the state, at the cost of that much disk.
The follower stores and applies it at the same time. So the outage follows the bytes that were missed, and no longer the number of pairs (`a_new_leader_has_kept_the_log_for_a_follower_that_was_away`).
A checkpoint is still needed if the follower has lost its disk, has missed more than that, or fell silent before the new leader last started.

Answers used not to wait for the follower to apply its backlog. [That allowed wrong answers](unchecked-beside-a-backlog.md), so they now do, which lengthens this outage.

**At full size those fixes made the outage longer.** The workload above ran with one seed on `73de72d` and on `5e5aa5c` in turn, three times each, on 32 cores without AVX-512. All six runs missed the 10 s, and in each the providers were paid exactly what had been receipted.

| | Before the fixes | After |
|---|---|---|
| The outage | 28.1, 30.2 and 30.5 s | 46.1 s, 37.5 s, and one that had not ended with the run |
| Vouchers that missed the 10 s | 4.8, 5.2 and 5.4 million | 11.1, 9.9 and 15.1 million |
| Vouchers unserved | 0.17, 0.25 and 0.28 million | 1.40, 0.98 and 1.88 million |

The wait for the follower's results is the likely reason, but no run has isolated it. That fix stays, since it prevents wrong answers.

**A follower is now [sent the layers that have changed](../../decisions/catching-up.md),** if they are smaller than the log, and the log is kept only until they are. In two single runs of the same workload, at `14c62d39` and `40b12214`, the longest waits were 6.2 and 8.0 s, and no voucher missed the 10 s.

**Why it stays.** Until the follower has caught up, only one running replica of three has the state. No second one can say whether its results are right, and what the follower lacks can take any time to send.
Letting the follower acknowledge new entries ahead of the older ones would make them durable sooner, but their answers would wait just as long. So that was not built. A group of five rides out both faults.

The leader could admit commands only as fast as a live follower applies them. That was not built either: one slow replica would then set the pace of the whole hub, which breaks the 10 s with a single fault, and a follower that was paused would be no less behind.

**What is left to try.** [Smaller deltas, applied faster](../../decisions/catching-up.md#what-is-left). That shortens the outage, and does not bound it.

A slow follower is now [sent layers by its own speed](slow-follower-falls-behind.md). That needs a second to measure it, and a checkpoint that a majority has confirmed. A leader that dies sooner leaves none.

**The tests.** `a_failover_does_not_wait_for_a_follower_that_is_far_behind` has a narrow link. It took 3 s in 38 runs of 40, down from over 20. In the other two no checkpoint took effect, we think because the leader had died before it confirmed its last entry. Under load that is the usual case.
In `a_failover_does_not_wait_for_a_follower_to_apply_its_backlog`, the follower gets half a minute's work within about a second, and the leader then dies.
