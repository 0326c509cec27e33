# When all links are narrow, the lead can still move during a backlog, and vouchers then wait over 10 s

State: fixed
Found by: a repeat of the case of a backlog on narrow links
Cost: a link that narrows further while commands are already late is left somewhat later.

No answer is wrong, and every voucher is served.

**How it shows.** Each replica's link has 10 Mbit/s, the load is 1,200 vouchers a second, and all three are killed for 18 s. In two runs of three the lead moved while the backlog was being sent, and 385 and 2,004 vouchers missed the 10 s. In the third it stayed, and none did.

**The cause.** A follower [tests its link](backlog-on-narrow-links.md) with as many bytes as it has received in order in the last second, and a small constant. On a full link one late segment can hold up all the others for that long.
The follower then tests with the constant alone, and passes. Each handover came within a second of such a test. The entries that were on their way are then sent again.

**The fix.** The follower also keeps the leader's mean speed since commands turned late, which one stall hardly changes, and tests against the higher of the two. It withdraws a pass once that mean is as fast as the test demanded.
The mean begins with the lateness, since what a link carried before it narrowed would [delay handovers that are needed](../replicas/narrow-leader-hands-over-late.md). The case was not repeated on real processes.

**The test.** `a_backlog_does_not_move_the_lead_to_a_follower_whose_link_is_as_narrow`.
