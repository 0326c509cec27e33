# A restarted leader never repaired the damaged checkpoint that its only peer needed

State: fixed
Found by: a reading of the scrub's code
Cost: None.

**How it showed.** One replica of three was down, and a second needed a checkpoint. The third had restarted, and its checkpoint rotted afterwards. The group committed nothing until the first returned.

**The cause.** A repair is a new checkpoint, and [that waits for a majority's results](r6-wrong-state-passed-on.md). A restart forgot that a majority had confirmed this very state, and the only peer could not get there without the checkpoint.

**The fix.** A checkpoint of the same entry as the current one does not wait. [One of a later entry still does](repair-waits-for-a-majority.md).

**The test.** `a_restarted_leader_repairs_the_checkpoint_that_its_only_peer_needs`.
