# A lost answer gets no credit for as long as a member has an open attempt for another payer's replay

State: fixed
Found by: a tester of the fixes
Cost: Several instances need PostgreSQL, and none sells while it is down.

This is a delay, and nothing is lost. [The fix for an unaccepted step](credit-for-an-unaccepted-step.md) caused it, and was kept because that bug gave wrong answers.

At a live hub, the holder had a lost answer that was past the retry horizon. A member had an open attempt for another payer's voucher, which the holder had served: either the member heard nothing from the hub, or that payer kept sending replays.
The credit used to come in 4 to 7 s. It now had not come after 75 s, and came in full about 26 s after the trigger ended. A member that was only busy, or at its cap, delayed nothing.

**The cause, by reading.** An open attempt holds a payment up unless its pair has nothing left to take. `Round::pending` judges that by the members' saved tallies, and the holder's own steps are in none of them.

A narrower fix that was not tried has the holder tally its own steps for the pairs that have open attempts.

**The fix.** The instances now share [one store](../../decisions/shared-store.md), which knows the pair's total. So a replay opens no attempt, and any instance decides the lost answer.

Test: the scenario `test_a_lost_answer_does_not_wait_for_another_payers_replay`.
