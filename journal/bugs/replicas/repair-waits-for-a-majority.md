# A damaged checkpoint is not repaired while no peer can confirm the replica's newest results

State: open
Symptom: With one replica down, a second far behind and a checkpoint on the third whose damage spans over 60 KiB of one file, the hub stops until the first is back.
Found by: a reading of the scrub's code
Cost: up to 64 KiB of memory for each layer, and an exclusive or of each byte of a checkpoint that is written or first read.

**How it shows.** It takes a fault at each of three replicas. One stops before it has confirmed the last entries that it stored. A second is so far behind that it needs a checkpoint. The checkpoint of the third rots.
The group then answers nothing until the first returns. Nothing is lost, and no answer is wrong. A replica that is cut off from all its peers likewise puts off its repair until it has one again.

**The cause.** The repair writes the state in memory, and a checkpoint takes effect only once a majority has the same results. The only peer can compute those only from the damaged checkpoint.

**Why it stays.** No sound majority exists: one replica is down, one lacks the state, and the third has a damaged disk. The state at the last confirmed entry is gone, since the checkpoint has rotted and the memory has moved on.
The one state left to send is one that nobody has checked. A peer that is rebuilt from it agrees with it whether it is right or not, so sending it brings back [a wrong answer](r6-wrong-state-passed-on.md) to cure a delay.
[The case in which that state had been confirmed](repair-after-a-restart.md) is fixed.

**What is fixed.** A replica keeps each layer's parity in memory, and a transfer mends what it reads by that. This covers flipped bits or bad sectors within any 60 KiB of each layer. What is sent is the confirmed state, and passes its checksum, so nothing is taken on trust.
Wider damage would need a second copy of the state. The previous checkpoint is none, since it shares its large layers.

**The tests.** `a_leader_with_unconfirmed_results_repairs_the_checkpoint_that_its_only_peer_needs` passes. `a_leader_with_unconfirmed_results_goes_on_although_its_layers_are_wiped` shows what is left.
