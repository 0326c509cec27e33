# A leader is judged by how long commands wait

**The problem.** The duty `send` guessed at a narrow link from the age of uncommitted entries, the followers' disks and their times to receive. It [missed](../bugs/replicas/narrow-leader-at-a-high-rate.md) a backlog in front of the log, and a narrow way in.

| Option | Result |
|---|---|
| Hand over when commands are late at a majority for 2 s, and ask nothing more | An earlier trial cured both cases: longest waits of 2.1 s at 100 Mbit/s out, and 3.6 s at 12 in. With all links at 50 it handed over in vain, and 520,092 were unserved |
| The same, [built in full](../trials/leader-by-latency.patch) on `2e0b9e42`, with the followers' test of their links deleted | **It failed `a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten`.** A handover throws away the entries on their way, and waits cannot tell one narrow link from three |
| Count only a queue that new commands keep joining | Not built. A hub's lanes are full in either case, so this would have passed the test and not helped a hub |
| **The waits say that a leader fails, and the test of the link says who would do better** | Chosen. `leadership::uplink` is deleted, with the test's own trigger. `net::burst` stays |

Two details differ from the trial. A replica with no commands has no say, or a group with all its clients at one replica would never hand over. And the time by which a state machine is behind is not counted, since an overloaded group waits there under any leader.

These are real processes on shaped links, one run each. "Before" is from earlier measurements on another machine.

| Link, and vouchers a second | Before | Now |
|---|---|---|
| The leader sends 100 Mbit/s, at 70,000 | No handover; 73,059 unserved | Handover after 5.4 s; none unserved; longest wait 3.0 s |
| The leader receives 12, at 40,000 | No handover; 247,854 unserved | Handover after 3.6 s; none unserved; 4.6 s |
| Every replica sends 50, at 40,000 | | No handover; none unserved; 7.4 s |

**Under overload it moved nothing.** There was no handover for `send` in one run of `overload.toml`, nor in any [run with a backlog](collapse-after-a-blackout.md) of up to 8.7 times a hub's limit.

**One mistake.** Commands are late after any leader's death, so at first both survivors tested their links in the midst of a failover. A follower now tests only while it hears its leader, and only reports under the same ballot count.

**Not done.** [Handovers between equal links](../bugs/relays/handover-between-equal-links.md) are still possible. A hub keeps the vouchers that no allowance covers to half a second's worth in flight, which is also the limit for lateness.
So by the code, a narrow leader whose providers have no rates may be noticed late.
