# A follower behind a narrow link never caught up, and the next failover did not end

State: fixed
Found by: the review of replication
Cost: A follower reads the clock once more for each piece of an append that arrives; that was not measured.

**How it showed.** A follower missed 5.5 MB of log behind a link of 8 Mbit/s, and had not caught up after 40 s. When the leader then died, there was no receipt for 40 s.

**The cause.** An append can hold over 2 MiB, and had to be answered within 1 s whatever its size. The link was dropped, and the same append was sent again. The limits on a commit and on forwarded commands were as fixed.

**The fix.** The time for which an append has been arriving is part of a replica's store time, so [the rule for slow disks](../replicas/r2-slow-syncs.md) covers it. That time grows only while bytes arrive, so a dead link is still dropped after 1 s.
The follower now serves after 19 s, and the failover cost 0.6 s. A trial that gave each timed-out append more time left a burst of commands stuck.

**The tests.** `a_follower_catches_up_through_a_narrow_link` and `a_burst_of_commands_gets_through_a_narrow_link`.
