# After an orderly restart, a sound majority waits for a dead peer

State: fixed
Found by: an independent test of the core
Cost: None.

**How it showed.** A crashed. B was restarted in order, and served on with C. Then C died and A was started, and A waited for C.

**The cause.** [The record that a stop leaves](k19-reboot-with-one-down.md) must not vouch for a peer that was down, since a snapshot could bring it back. The stop erased that peer from the record in memory too.

**The fix.** Only the copy on the disk leaves the peer out. The fence's model still holds.

**The test.** `a_replica_that_was_restarted_in_order_still_vouches_for_a_peer_that_had_crashed`.
