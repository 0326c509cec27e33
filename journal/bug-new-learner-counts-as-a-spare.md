# A learner counts itself as a spare replica

State: open
Symptom: While a hub has a learner, `HubHasNoSpareReplica` does not fire when one of three voters is down.
Found by: an independent test of the operator's tools

With one voter dead, the voters export `hub_spare_replicas` as 0 and the learner as 1, and the alert takes the highest. The monitor counts the voters that serve, and then adds itself without asking whether it votes.

The fix is to ask that. It came too late to be checked with the rest.

Test: `a_learner_is_no_spare_replica`.
