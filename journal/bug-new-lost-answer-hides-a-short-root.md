# A step whose answer was lost can hide a root that leaves another receipt out

State: open
Found by: a tester of the operator's procedures
Cost: While a member that was stopped with open attempts is away, the other instances compare their receipts with each root one by one.

It needs a hub that was restored from a backup, or whose key was stolen. A member had a lost answer of 250, which was in a root. The hub then left out the holder's sale of 250.
The sums matched, so the holder dropped its receipt. When the member came back, `statement` said that the root was 250 short, but the evidence was gone. The loss is at most the lost steps, and is within the cap.

A store drops its receipts once a root's sum covers all takings. Whatever the root pays that nobody has taken can hide as much.

The first attempt fixed the case of a member that is stopped. It tells the holder that it has open attempts, and until it is back no sum is trusted.
That does not reach a member that is killed, or an answer that a running instance is still waiting for. Every busy instance has open attempts, so distrusting the sum for those would fetch a proof for every pair in every epoch.

One fix is left to try: keep each pair's newest receipt for good, and compare them all when a shortfall shows later. It changes the store's snapshots and the watcher's comparison, and was not attempted.

Test: the scenario `test_a_lost_answer_does_not_hide_a_short_root`. Its case with a killed member is expected to fail.
