# A lost majority is reported as a fault of the network

State: fixed
Found by: an independent test of the operator's tools
Cost: One more metric and alert. `waiting_for` in a status has two special values.

**How it showed.** With two of three disks empty, all three replicas said `has no leader`, whose runbook says to check the ports. Only their logs had the reason.

**The cause.** A status told only of silent peers, and all had answered.

**The fix.** A replica whose barrier finds no intact majority says `waits for its operator` in `/readyz` and `meterline status`, and sets `awaits_operator`, which pages. It lists its own id in `waiting_for`, so older clients still read the status.

**The test.** `test_replicas_with_empty_disks_say_that_the_majority_is_lost`.
