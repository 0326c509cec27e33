# A read-only validator could not serve a copy that was mounted read-only

State: fixed
Found by: a tester of the core
Cost: None.

With the last copy of a store on a read-only mount, the validator held epoch 0 for good, and `exit` got no proof. Every file was opened for writing, even to be read. A validator now opens its objects only for reading.

`test_a_copy_of_a_store_on_a_read_only_mount_serves_an_exit` in `tests/scenarios/test_nodes.py` shows it.
