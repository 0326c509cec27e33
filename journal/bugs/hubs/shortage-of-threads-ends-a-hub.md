# A shortage of threads, or a full queue of seals, ended a hub's replica

State: fixed
Found by: a review of the design
Cost: whatever needed the thread waits for it

**The cause.** Both were treated as bugs, which abort. A hub starts a thread whenever a validator changes its address, and hands over every seal, so all replicas could end together.

**The fix.** A refused thread is tried again for ten minutes, as one without descriptors already was. A full queue holds up the replica's machine, so that it gives way to its peers.
An independent test then found that a lookup of a name, if it got no thread, forgot the last answer. It now counts as any other failed lookup.

**The tests.** `test_a_hub_that_is_refused_a_thread_outlasts_the_shortage` and `a_full_queue_of_seals_delays_the_machine_and_does_not_end_it`.
