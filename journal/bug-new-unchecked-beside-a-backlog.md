# A replica that computes wrongly can give wrong answers while one peer is down and the other applies a backlog

State: open
Found by: the repair of wrong answers before a comparison

**How it shows.** It takes three faults at once. One replica of three is down or behind, a second has been behind and applying entries for over 1 s, and the third computes a wrong result.
The third then answers from it until the second has come that far. It logs a warning when it begins to answer unchecked. No root holds such a receipt.

**The cause.** [Answers wait for a majority's results](bug-k20-wrong-answers-before-the-audit.md), but not for a replica that is needed for that majority and is catching up (`Tally::unchecked`).

**Why no comparison can fix both this and the outage.** Until the second replica has applied its backlog, the third hears the same from it whether its own result is right or wrong.
If it is right, the majority is sound, and the answer is due within 10 s. If it is wrong, no answer may leave. A backlog can take longer than 10 s, so one of the two promises must fail.

**What was tried.** Without the exception, the test below passes, and `a_failover_does_not_wait_for_a_follower_to_apply_its_backlog` fails.
That would lengthen [an outage](bug-x2-leader-dies-while-a-follower-is-behind.md) that takes only two ordinary faults, so the exception was kept. A group of five needs one more fault to reach it.

**The test.** `a_replica_whose_results_differ_gives_no_answer_while_its_only_peer_applies_a_backlog`.
