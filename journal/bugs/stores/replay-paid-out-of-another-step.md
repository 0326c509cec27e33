# `accept --attempt` paid a replay out of another step whose answer was lost

State: fixed
Found by: a tester of the fixes
Cost: Before it recovers a payment, `accept` reads all the steps that its store remembers.

A payer's first step was served, and the answer to its second was lost. At the frozen hub, a replay of the first exited with 0, and the second was then refused, although it had been charged.

Recovery gave a pair's gap to whichever payment asked first. That is right for credit, but `accept` answers for one step.

A payment now gets nothing from the part of the gap that lies above both itself and every receipt. `accept` also looks its step up among those that the store remembers for retries, which now include the recovered ones.
A step that is remembered is owed only to the attempt that took it. One that is not, because it is over a day old or another store took it, is still judged by the pair's sums, so the payer gets no more work in all than it paid for.

Test: `a_replay_is_not_paid_out_of_another_step_whose_answer_was_lost`.
