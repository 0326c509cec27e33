# A restored store could begin its new count at an old root, and then pass its cap for good

State: fixed
Found by: a tester of the clients
Cost: The store's format changed.

With a cap of 5,000, 30,000 was sold between a backup and its restore. The validators were away as the gateway started. It served at once, and later took 35,000 with no root.

The keeper had copied the store's old earnings into memory before the count was restarted, and the new count took its base from them. All later earnings then counted as room.

A restarted count now remembers the hub's newest root at that moment, and no older one can set its base.

Test: `a_count_that_is_restarted_does_not_begin_at_the_old_root_in_its_store`.
