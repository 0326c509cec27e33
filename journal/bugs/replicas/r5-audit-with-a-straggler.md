# While one replica of three was behind, the other two did not compare their results

State: fixed
Found by: the review of replication
Cost: A sound replica can stop serving for five heartbeats if a wrong one is found out before the third has applied the same entry.

**How it showed.** One follower was behind a bad path, and a bit of a deposit was flipped in the other's memory. That one gave over 160 receipts beyond the deposit in 18 s, and nobody logged a difference.

**The cause.** Results were compared at the newest entry that both peers had applied. That entry was from before the difference, so all agreed, and their agreement even ended a dispute.

**The fix.** Results are compared at the newest entry that a majority has applied, counting the replica itself. The older entry is asked about only to see whether it is outvoted.
A dispute ends only by agreement at an entry that is at least as new as the disputed one. A trial without that rule let the wrong replica serve again once the sound one fell silent.

**The tests.** `two_replicas_whose_results_differ_serve_nobody_while_the_third_is_behind`, and the two named `a_dispute_does_not_end_because_*`.
