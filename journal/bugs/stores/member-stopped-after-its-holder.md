# If a member is stopped while its holder is away, lost answers stay undecided until that member is back

State: fixed
Found by: a tester of the operator's procedures
Cost: Several instances need PostgreSQL, and none sells while it is down.

The holder was stopped, and then the member. Only the holder came back, and a later lost answer was still undecided after 70 s. Nothing is lost, and no answer is wrong: the payer gets its credit once the member runs again.

A member that stops leaves its tally with the holder, and with no holder it can only log that it could not. What it took from each pair is then in its own store alone, as if it had been killed.
Without that the holder cannot tell a lost answer from a replay of a step that the member sold, so any decision could be wrong. The holder now has [a recent tally of each member](replay-of-a-lost-stores-step.md), but that does not decide it: a member that it cannot reach may have stopped, or may be selling within its allowance. A member could wait for the holder before it stops, but then a provider could not stop its instances in that order at all.

**The fix.** The instances now share [one store](../../decisions/shared-store.md), so none knows anything that the others must wait for.

Test: the scenario `test_a_lost_answer_gets_its_credit_and_a_replay_gets_none`.
