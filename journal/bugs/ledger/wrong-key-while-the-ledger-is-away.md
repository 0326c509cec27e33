# A wrong hot key passed a rolling restart while the ledger was away

State: fixed
Found by: an independent test of restored machines
Cost: one empty file in each folder of a hub.

**How it showed.** Three replicas were restarted in turn with a wrong `hub.key`. Each said that it served, and all exited when the ledger was back.

**The cause.** A replica had only the ledger to compare its key with.

**The fix.** It notes the key in its folder once the ledger has confirmed it, and starts with no other. A folder that is new, or was just upgraded, has no note until it reaches the ledger.

**The test.** `test_a_follower_refuses_a_wrong_hot_key_while_the_ledger_is_away`.
