# A learner counts itself as a spare replica

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

With one voter dead, the voters export `hub_spare_replicas` as 0 and the learner as 1, and the alert takes the highest. The monitor counts the voters that serve, and then adds itself without asking whether it votes.

It now asks that.

Test: `a_learner_is_no_spare_replica`.
