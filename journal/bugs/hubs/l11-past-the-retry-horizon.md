# Past the retry horizon, `accept --attempt` said "Refused" of a payment that was charged

State: fixed
Found by: a trial of the reviews' leads
Cost: In that case `accept` waits for a root, for at most 90 s.

`accept` exited with 3. Five payments later, with a horizon of 2, the retry exited with 1 as superseded. The provider then claimed that step.

The hub had forgotten the attempt, and no command could call `Keeper::recover`.

`accept` now calls it whenever the outcome is inconclusive, as [at a frozen hub](../stores/c7-refused-but-paid.md).

Test: `test_accept_does_not_call_a_payment_refused_after_the_retry_horizon`.
