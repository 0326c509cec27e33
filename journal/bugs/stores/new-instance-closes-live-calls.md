# An instance that started during an outage of PostgreSQL closed the other instances' calls

State: fixed
Found by: the check of the promises, seed 187148
Cost: If every instance is replaced at once, the dead ones' calls stay open for the first six seconds of the new ones.

Two streams had released 120 and were charged 80. The store was silent for 13 s, and a replacement instance was waiting for it.

An instance extends the others' leases by the time for which it could not renew its own. One that had never renewed extended nothing. It found every lease over, and closed the calls at their old checkpoints. Their payers' other calls spent the rest before the late checkpoints came.
We read that from the record and the code. The logs do not say who closed a call.

A new instance cannot tell an outage from the death of all the others, so it now takes nobody for dead until it has had the store for one lease.

Test: `an_outage_extends_the_leases_of_others_until_they_have_had_time_to_renew`.
