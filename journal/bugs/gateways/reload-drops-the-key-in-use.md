# A reload accepted keys with which the gateway could not start

State: fixed
Found by: an independent test of the operator's tools
Cost: A reload reads `key_file` again.

After a change of the hot key, the key in use is in `next_key_file` until a later restart. A second change, by a reload, replaced that file's name. The gateway said `reloaded` and sold on, but did not start after its next end.

A reload is now refused if `key_file` holds another key than the one in use, and `next_key_file` does not hold that one.

The test is `test_a_reload_keeps_the_hot_key_that_is_in_use`.
