# When a count returns to its first holder, a replay can get credit that nobody paid for

State: open
Found by: a tester of the fixes

One store held the count, a second held the next and sold, and then the first held it again. The hub was frozen, and the answer to a replay had been lost. The instance that had served the replayed step joined 20 s after the others.
The replay got 250 as credit, so the provider gave 1,000 for 750. No payer lost anything.

**The cause, by reading.** `Count::unexplained` takes the larger of what the first store's old count cannot explain and what the second's cannot. The former includes the second holder's sales, so they pass for lost steps. The replay finds a gap because [the saved tallies are not handed over](bug-new-tallies-not-handed-over.md).

**A fix widened it.** It used to need the first holder to be stopped meanwhile. Since [a former holder keeps its count until it is answered](bug-new-count-dropped-before-its-handover.md), it also happens if that one ran as a member and got no answer. That fix was kept, because on the same path a payer used to lose credit that it had paid for.

No fix was built. To ignore the first store's count would bring that loss back. A fix that is left to try has the handover say what the second count took, which changes the protocol between instances.

Test, expected to fail: the scenario `test_a_count_that_returns_to_its_first_holder_gives_a_replay_no_credit`.
