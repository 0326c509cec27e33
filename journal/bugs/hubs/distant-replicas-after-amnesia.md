# With a very short retry horizon, vouchers that were sent again and refused were answered only a few in each round trip

State: fixed
Found by: the simulation, on fresh seeds
Cost: An old log could replay to other answers, so the folders' format becomes 13 and the version between replicas 17. During a batch a hub may hold that batch's voids beyond its limit.

**How it showed.** One of 40 fresh seeds of `distant-amnesia` refused a voucher as early 14 s after the last fault had ended. Later, seed 12 took 10.4 s. No answer was wrong.

**The cause.** Both seeds had a `retry_horizon` of 2, and a hub keeps no more voids than that. After the outage a link sent over 40 copies of early vouchers again, and each refusal of such a repeat records a void.
The third void pushed the first out, which raised the provider's floor above the stamps of all the other copies. Those were answered `Again`, and were sent again with new stamps.
So the link got three answers in each round trip of 0.5 s. The old disks and the log's window played no part.

**The fix.** The escrow drops its surplus voids only at the end of a batch, so a round trip answers at least one whole batch. Seed 12 then took 6.7 s.

**The tests.** `the_refusals_in_a_batch_do_not_put_off_the_rest_of_it`, in which 42 of 45 were put off. `distant_replicas_answer_within_ten_seconds_of_the_last_fault` runs the first seed, but another change had already made that seed do something else.
