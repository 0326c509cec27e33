# A validator that started on a kept store with another key erased every hub that had paid out

State: fixed
Found by: a tester of the operator's procedures
Cost: A validator that was replaced while it was down keeps that hub's objects until its operator deletes them.

A copy of a store was served with a new key, and `read_only` was left out. Its objects were gone within 10 s, with nothing in the log. They may be the last leaves from which a provider can recover its lost answers.

A validator deleted every hub that had paid out and did not list its key, on the guess that it had been replaced while it was down.

It now deletes only a hub that it has served since it started. Deleting only under a registered key was considered, but a new validator that is started on an old one's store has such a key.

Test: `a_frozen_hub_is_kept_even_after_it_has_paid_out`, which [used to require the deletion](../../measurements/eased-tests.md#changed-because-it-required-a-bug).
