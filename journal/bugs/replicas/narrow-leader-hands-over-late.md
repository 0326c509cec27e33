# A leader with a narrow link handed over only after 8 to 18 s, once its successor had to show a wider one

State: fixed
Found by: a tester of replication
Cost: Followers test their links sooner and more often while a leader's entries are slow.

**How it showed.** With a leader's link of 8 Mbit/s, followers of 24 and a load of 11, the lead moved after 14 s and vouchers waited as long. Before [that test of the link](../relays/backlog-on-narrow-links.md) it had moved after 5 s.

**The causes.** A full link delays probes, so the leader seemed to lose its quorum for moments, and each time it forgot how late its commits were. Followers tested their links only once it was failing. And a link three times as wide could fail the test, which then stood for 5 s.

**The fix.** A gap of under a second resets nothing. Followers test as soon as the leader's entries are late and slow to arrive, have 0.7 s for it, and try again after 2 s.

On real processes, in one run each, the longest wait was then 3.0 s in that case, 6.9 s with a leader of 3 Mbit/s, and 8.9 s with a leader of 7 and followers of 16.

**The test.** `a_leader_goes_on_failing_although_its_quorum_is_lost_for_moments` covers the first cause. The other two were checked only on real processes.
