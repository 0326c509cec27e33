# When all links are narrow, the lead can still move during a backlog, and vouchers then wait over 10 s

State: open
Symptom: If all replicas have little bandwidth, the leader can change during a backlog, and vouchers then wait over 10 s.
Found by: a repeat of the case of a backlog on narrow links

No answer is wrong, and every voucher is served.

**How it shows.** Each replica's link has 10 Mbit/s, the load is 1,200 vouchers a second, and all three are killed for 18 s. In two runs of three the lead moved while the backlog was being sent, and 385 and 2,004 vouchers missed the 10 s. In the third it stayed, and none did.

**The cause.** A follower [tests its link](bug-new-backlog-on-narrow-links.md) with as many bytes as it has received in order in the last second, and a small constant. On a full link one late segment can hold up all the others for that long.
The follower then tests with the constant alone, and passes. Each handover came within a second of such a test. The entries that were on their way are then sent again.

**What is left to try.** The leader could report how much its followers have acknowledged, in place of one follower's estimate. It was not built: the last change to this test [delayed handovers that were needed](bug-new-narrow-leader-hands-over-late.md), which is worse.

**The test.** `a_backlog_does_not_move_the_lead_to_a_follower_whose_link_is_as_narrow`.
