# After an outage, a hub whose replicas all had narrow links needed far longer for its backlog than they could carry it in

State: fixed
Found by: a tester of replication
Cost: The messages between replicas change; a leader with a narrow link hands over only to a follower whose link is about twice as wide; while its entries are slow, each follower spends up to a quarter of its link on tests.

**How it showed.** Each replica's link was limited to 10 Mbit/s, of which the load used a third, and all three were killed for 18 s. Service was back over 47 s after their start, against 3.7 s on wide links.

**The causes.** The same bytes were sent several times.

- A leader whose entries were slow to arrive resigned, and its successor, whose link was as narrow, began again.
- A replica sent all its commands again when none had been applied for a while, although they only waited their turn.
- [A slow stream was taken for dead](../replicas/checkpoint-through-a-narrow-link.md), and an append could time out while its bytes were arriving.

**The fix.** Nothing is given up while it makes progress. The link for the log times out only when it is silent. The leader tells each follower that its commands are arriving, and never sends its own again.
And the lead moves for `send` only to a follower that has shown, by a short test, that it can send much faster (`net::burst`). That replaces the wait before such a handover.

On real processes and a very busy host, service was back 12.6, 14.2, 16.9, 17.0 and 30.8 s after the start, in five runs of the case above. In the last four, some vouchers missed the 10 s, and in the slowest the lead moved twice, because a follower that had just received nothing in order passed a test that was too small.
Three more runs were made on a quieter host. In the one in which the lead stayed, service was back after 9.9 s, and no voucher missed the 10 s. In the other two it moved, and service was back after 11.8 and 16.5 s.
So what is left is [a needless handover](handover-between-equal-links.md), and not a lack of bandwidth or [a full queue](k16-outage-longer-than-the-queue.md): no voucher was turned away.

The first form of the test for a wider link [delayed handovers that were needed](../replicas/narrow-leader-hands-over-late.md).

**The test.** `a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten`.
