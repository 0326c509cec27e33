# After a lagging standby was refused, instances refused the sound primary too

State: fixed
Found by: an independent test of the shared store
Cost: none

The operator followed the advice to use the newest copy, and started the primary again. Running instances called that an old copy for ever, and advised `forget-store`.

An instance remembered the latest timeline that it had seen, even that of a server which it then refused. It now forgets the timeline of an old copy. The primary must still have every commit that the instance or a witness knows.

Test: `test_an_instance_goes_back_to_the_primary_after_it_has_refused_a_standby_that_lagged`.
