# A replica that computed wrongly could give wrong answers while one peer was down and the other applied a backlog

State: fixed
Found by: the repair of wrong answers before a comparison
Cost: If a majority needs a follower that is far behind, answers wait until it has applied what it missed, and no longer only until it has stored that; this lengthens an outage that is an open bug.

**How it showed.** It took three faults at once. One replica of three was down or behind, a second had been behind and applying entries for over 1 s, and the third computed a wrong result.
The third then answered from it until the second had come that far. No root held such a receipt.

**The cause.** [Answers wait for a majority's results](k20-wrong-answers-before-the-audit.md), but did not wait for a replica that was needed for that majority and was catching up.

**The fix.** That exception is removed, so R8 has none. Until the second replica has applied its backlog, the third hears the same from it whether its own result is right or wrong.
So either a wrong answer can leave or a right one is late, and a wrong answer is the worse. The delay belongs to [the bug of a follower that is far behind](x2-leader-dies-while-a-follower-is-behind.md).

**What was not chosen.** The third replica could check itself meanwhile, by checksums or by computing twice. That finds a flipped bit, but not a processor or a program that makes the same mistake twice.
The leader could keep every follower's backlog short by slowing down. One slow replica would then slow the hub, and one that was paused would still return with a backlog.

**The test.** `a_replica_whose_results_differ_gives_no_answer_while_its_only_peer_applies_a_backlog`.
