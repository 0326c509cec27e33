# A damaged checkpoint is not repaired while no peer can confirm the replica's newest results

State: open
Symptom: With one replica down, a second far behind and a damaged checkpoint on the third, the hub stops until the first is back.
Found by: a reading of the scrub's code

**How it shows.** It takes a fault at each of three replicas. One stops before it has confirmed the last entries that it stored. A second is so far behind that it needs a checkpoint. The checkpoint of the third rots.
The group then answers nothing until the first returns. Nothing is lost, and no answer is wrong. A replica that is cut off from all its peers likewise puts off its repair until it has one again.

**The cause.** The repair writes the state in memory, and a checkpoint takes effect only once a majority has the same results. The only peer can compute those only from the damaged checkpoint.

**Why it stays.** No sound majority exists: one replica is down, one lacks the state, and the third has a damaged disk. The state at the last confirmed entry is gone, since the checkpoint has rotted and the memory has moved on.
The one state left to send is one that nobody has checked. A peer that is rebuilt from it agrees with it whether it is right or not, so sending it brings back [a wrong answer](bug-r6-wrong-state-passed-on.md) to cure a delay.
[The case in which that state had been confirmed](bug-new-repair-after-a-restart.md) is fixed.

**What is left to try.** A replica could write the repair at once, marked as unconfirmed, and only hold back its transfer. That would protect its own next start, but the group would still wait.

**The test.** `a_leader_with_unconfirmed_results_repairs_the_checkpoint_that_its_only_peer_needs`.
