# A replica that kept running serves a group which its peers know to be old

State: fixed
Found by: an independent test of the core
Cost: when two of three machines restart together, the third also waits until one of those has heard from outside.

**How it showed.** One replica was cut off, and the other two were restored from snapshots. Those waited for their operator, while the third served on their votes. A hub receipted a deposit twice, and a ledger answered 0 for a confirmed 900,010.

**The cause.** Corroboration, once given, held for a whole incarnation. It says nothing of a majority that was replaced later.

**The fix.** While a majority of the voters is not known to be corroborated, a replica needs a finding of its own from that time. A peer's report counts only for the incarnation that the peer last introduced, so there is no moment between its vote and its first report.
`member list` no longer shows a contradicted replica as serving.

**The test.** `test_a_replica_that_kept_running_serves_only_if_its_rebooted_peers_were_not_restored`.
