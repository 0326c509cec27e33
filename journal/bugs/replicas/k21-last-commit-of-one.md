# A hub of one replica could drop its last confirmed commit in silence

State: fixed
Found by: a search of the project's own records
Cost: A group of one syncs twice for each commit, so its answers wait for one more sync; that was not measured, and larger groups are unchanged.

**How it showed.** A test cuts the power just after a commit and flips one bit of that commit. The replica started with no error, and without the command that it had confirmed.

**The cause.** A mark after each sync tells damage from a torn write, but the mark was synced only with the next commit, or after an idle second. Without it, the damaged commit looked like one that nobody had been told of.
In a larger group the restart barrier then fetches it from the peers.

**The fix.** A group of one syncs the mark before it answers, and so refuses to start from that disk.

**The test.** `a_group_of_one_notices_damage_to_its_last_commit_after_a_loss_of_power`.
