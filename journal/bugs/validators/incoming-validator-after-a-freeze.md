# An incoming validator stayed unready if a freeze cancelled its replacement while it was behind

State: fixed
Found by: a tester of the promises
Cost: None.

A validator was incoming at two hubs, and missed the last root of one, which was then frozen. Its `/readyz` stayed 503, although it was sound for the other hub. It asked its peers for a refill without end, and logged about 8 lines a second.

A freeze cancels a pending replacement, so the peers refused its key. It waited for a further root, which a frozen hub never posts.

A validator that a frozen hub does not list now stops asking for refills, and does not report the lack of that hub's last root. It deletes nothing sooner than before, since one that has just been replaced may hold the only honest copy.

Test: `an_incoming_validator_that_is_behind_is_ready_once_a_freeze_has_left_it_out`.
