# A follower with a wrong `key_file` said that it was ready

State: fixed
Found by: an independent test of the core
Cost: one query of the ledger at each start

**The cause.** Only a leader compared its key with the ledger's record. So a rolling restart could take a wrong file to every replica, and no client could then connect.

**The fix.** Every replica asks once, and exits if the ledger names another key or does not admit this one.

**The test.** `test_a_follower_refuses_a_wrong_hot_key`.
