# When a count returned to its first holder, a replay got credit that nobody had paid for

State: fixed
Found by: a tester of the fixes
Cost: A count and its handover each have one more field, in the store's format 10 and in version 6 between instances.

One store held the count, a second held the next and sold, and then the first held it again. The hub was frozen, and the answer to a replay had been lost. The instance that had served the replayed step joined 20 s after the others.
The replay got 250 as credit, so the provider gave 1,000 for 750. No payer lost anything.

**The cause.** `Count::unexplained` takes the larger of what the first store's old count cannot explain and what the second's cannot. The former included the second holder's sales, so they passed for lost steps. The replay found a gap because [the saved tallies were not handed over](tallies-not-handed-over.md).
It used to need the first holder to be stopped meanwhile. Once [a former holder kept its count until it was answered](count-dropped-before-its-handover.md), it also happened if that one ran as a member and got no answer.

**The fix.** The tallies are now handed over. The handover also says how much was taken under the second count, and the first store takes that off what its own cannot explain.
It leaves out what the instances had taken before they joined the second count, since the first may have counted that. To ignore the first store's count instead would cost a payer the credit for a step that was lost under it.

**The limit.** A handover covers one count. If several came between, the sales of the earlier ones still pass for lost steps, by the code. A replay gets them only if no tally shows its step, as with [a lost store](replay-of-a-step-that-the-holder-never-saw.md).

Tests: the scenario `test_a_count_that_returns_to_its_first_holder_gives_a_replay_no_credit`, and `a_count_that_returns_owes_what_was_lost_and_not_what_the_other_holder_sold`.
