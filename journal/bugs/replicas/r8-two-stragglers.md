# Two followers of five that were behind could be held to a pace at which neither caught up

State: fixed
Found by: the review of replication
Cost: With two followers behind or down, the lowest pace of catching up is higher by the log's own rate, and takes that much more of the leader's network.

**How it showed.** With a log that grew by 2.4 MB a second and a limit of 3 MiB, two followers did not catch up within 60 s.

**The cause.** The lowest pace was just above the log's rate, but the followers share that pace, and each needs the whole log.

**The fix.** The log's rate counts once for each of them.

**The test.** `two_stragglers_each_get_more_than_the_log_grows_by`.
