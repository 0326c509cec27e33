# A gateway that started just as PostgreSQL failed over could exit

State: fixed
Found by: the check of the promises, seed 941200
Cost: None.

A start repeats each step while the store is away, but did not repeat the last, which closes dead instances' calls. The gateway exited with 1, and needed a restart. No money was at stake.
That step now waits too, unless the store has failed for good.

Test: `test_an_instance_outlasts_an_outage_that_begins_in_the_last_step_of_its_start`.
