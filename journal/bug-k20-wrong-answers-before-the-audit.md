# A replica that computes wrongly, as from bad memory, gives wrong receipts for about a quarter of a second

State: open
Found by: a search of the project's own records

**How it shows.** A replica answers a command as soon as it has applied it. If its result is wrong, that answer and those that follow leave before the next comparison with its peers, which comes within five heartbeats and a round trip.
On real processes, a flipped bit in a deposit gave one receipt beyond that deposit. No root holds such a receipt.

**The cause.** Results are compared by sampling, after the answers have left.

**What is left to try.** Nothing was tried, for lack of time. Replicas could send each other their digest after every entry, and hold each answer and each read until a majority has the same.
That costs the leader's clients one more round trip, and makes answers wait for a second replica to apply each entry and not only to store it.

**The test.** `a_replica_whose_results_differ_gives_no_answer_from_them`.
