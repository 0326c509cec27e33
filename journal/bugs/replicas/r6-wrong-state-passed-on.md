# A leader with wrong results copied them to the third replica, and the two expelled the sound one

State: fixed
Found by: the review of replication
Cost: A checkpoint takes effect about a round trip later, and the log is not purged while replicas disagree or no majority applies it.

**How it showed.** In a test, a leader computed one result wrongly while one of three was away. The third was rebuilt from the leader's checkpoint, agreed with it, and the only sound replica was outvoted.

**The cause.** A replica wrote checkpoints and purged its log whether or not anybody shared its results. A copy of its state then counted as a second opinion.

**The fix.** A checkpoint takes effect only once a majority is known to have the same results at its entry. A returning replica therefore gets an agreed state and the log after it, and computes the disputed entries itself.
A trial started no checkpoint during a dispute, but one that began before the dispute was noticed could still spread.
At first a checkpoint waited for the next regular comparison. A busy hub with small checkpoints then kept too much log, so it now uses the digests that [confirm answers](k20-wrong-answers-before-the-audit.md).

**The tests.** `a_leader_whose_results_differ_does_not_pass_them_on_in_a_checkpoint` and `no_checkpoint_takes_effect_before_a_majority_has_the_same_results`.
