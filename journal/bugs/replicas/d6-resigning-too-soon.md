# Between distant replicas, a leader resigned to a follower that still needed its log

State: fixed
Found by: long runs of the simulation
Cost: None.

**How it showed.** With replicas 200 ms apart, one follower that came back behind and one that had lost its disk, about one seed in 40 waited 12 to 17 s after the last fault.

**The cause.** The leader could not commit until its only voting follower had caught up. That follower counted as able, so the leader resigned to it and fell silent. Nobody could be elected, and the follower got no log meanwhile.
A leader that had been cut off for a moment also stayed silent for its whole 30 ticks, though its quorum had answered again.

**The fix.** A leader that fails at `commit` hands over only if its followers could elect one of themselves without its vote. A silence for lack of a quorum ends as soon as a quorum is heard.

**The tests.** `a_leader_that_cannot_commit_gives_way_only_to_one_that_can_win_without_it`, and the simulation's `distant-amnesia`.
