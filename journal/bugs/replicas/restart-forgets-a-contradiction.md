# A restored ledger that had heard that it was old served after a restart

State: fixed
Found by: an independent test of restored machines
Cost: one empty file and one sync at a ledger that a hub calls old.

**How it showed.** A restored ledger waited for its operator. It was restarted while the hub was down, and served a balance of 0 for a confirmed 90,000. One replica of three did so even while its peers still waited.

**The cause.** The objection was only in one process's memory, and a silent hub is passed over.

**The fix.** The replica notes the hub's block in its folder until it is corroborated. So the note stays with the old copy, and the newest folders start without it. Replicas also report an objection to their peers, and only an operator or a corroborated majority overrules it.

**The tests.** `test_a_restart_does_not_end_a_contradiction_and_an_operator_does` and `test_a_replica_that_hears_no_hub_does_not_overrule_peers_that_did`.
