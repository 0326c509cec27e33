# On a slow machine, the simulation took sound seeds for endless loops

State: fixed
Found by: a failed run of CI
Cost: None.

Five stories failed with `no end after 300s of real time`. The seeds were sound, and pass on a quicker machine.

A large seed needs about 16 s of CPU time. The stories run at once and each starts a process for every core, so a seed got a sixteenth of a core. A host that took half of the machine's time away then brought it past 300 s.

The test was wrong, since a simulation's result must not depend on real time. A seed is now ended once it has computed for 300 s, or has made no progress for 30 s.
On an idle machine that ends an endless loop as soon as before, and a blocked seed sooner. No seed, workload or simulated limit changed.

The test is `a_seed_is_ended_if_it_loops_or_is_blocked_but_not_if_it_only_gets_few_turns`.
