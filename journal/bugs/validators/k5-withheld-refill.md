# After a cut, a hub withheld the refill that its validators were waiting for

State: fixed
Found by: a search of the project's own records
Cost: None.

**How it showed.** In the simulation, a hub whose lease had run out needed 19.4 s after the last fault. All four validators asked for a refill, and the hub first offered one 8 s later.

**The cause.** So that a lying validator cannot ask for refills without end, the hub rests after one for as long as it took. It counted any poll as a refill, even one that had only waited out a cut.

**The fix.** Only the time from when a validator asks for leaves counts.

A hub whose lease has run out must still get up to two roots into blocks before it gives receipts, which can take a little over 10 s. The promise of 10 s assumes a lease.

**The test.** `a_poll_that_gets_no_answer_does_not_put_off_the_next_refill`.
