# A validator that moved away and back did not count as faulty

State: fixed
Found by: an independent test of restored machines
Cost: a validator [counts as faulty after an orderly restart](restarted-validator-counts-as-faulty.md) again, as in 0.2.0.

**How it showed.** A validator moved to another machine, signed a root that had not landed, and returned to its first machine and the store there. It was ready, with `validator_faulty` at 0, although it had lost that root.

**The cause.** It trusted the first machine's note of an orderly stop, which a run elsewhere cannot erase.

**The fix.** The note is removed. Nothing on the first machine tells such a return from a restart, and a false "sound" is worse than a false "faulty".

**The test.** `test_a_validator_that_moves_away_and_back_counts_as_faulty`.
