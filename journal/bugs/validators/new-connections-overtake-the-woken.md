# A stream of new connections could keep all waiting ones from their turns, so one validator stopped a hub's roots

State: fixed
Found by: `a_validator_that_spends_anothers_time_does_not_stop_roots`, on a slower machine
Cost: A class may spend up to twice its credit in one round, and repays that in the next. The effect on speed has not been measured.

**How it showed.** The test allows 30 s, and the root usually landed in 5. On one machine it landed only once the attack had ended. The margin was not thin: the listener had two stable states.

| The victim has | Runs | The root landed after |
|---|---|---|
| 3 or 4 cores with everything else, or 1 with the fleet | 4 | 4.7 to 5.3 s |
| 4 cores, and the attack has 25 s of lead | 2 | 2.5 and 4.3 s. In one, the victim was silent for 9 s at the attack's start |
| half a core | 1 | 5.5 s |
| a third of a core | 6 | 2.8 to 5.6 s in five, of which one had a silence of over 5 s. **33.1 s** in the sixth |
| a third of a core, after the fix | 8 | 5.3 to 5.6 s, with no silence. An epoch is 5 s |

In the failing run, `listener_run_seconds_total` of the operator class rose by a second each second, while `listener_wait_seconds_total` stood still for over 40 s. No connection that had waited ever ran.

**The cause.** A round wakes as many connections as their last costs say it can pay for. Turns without a wait are not recorded, so the attacker's were expected to take 2 µs, and all were woken.
The order was then empty, which lets anyone run at once. Connections that had just been accepted were ahead of the woken ones in Tokio's queue, and four of them spent the round's credit.
The woken found none, and waited again. Nothing was learned, so this lasted while connections came faster than the thread served them, which is the more likely the slower the victim is.
`2e0b9e42` has the same rule. Output turns play no part, since a validator's connections take none.

**The fix.** The woken have the round's whole credit, whatever others spend before them. The class pays for both, so it goes into debt, and shares between classes stay as they were.
`a_stream_of_new_connections_does_not_take_the_credit_of_those_that_were_woken` failed before it.

**Other options, and wrong guesses.**

- *Tokio's `yield_now` resumes after 61 tasks, so rounds overlap.* Wrong: the task then goes to the back of the queue. A test written for this passed without the change, which was dropped.
- *Nobody may skip while any woken connection is still to run.* Not tried. Each one that asks during a round would wait for the next, so a busy hub might never leave its slower path.
- *One may skip only if more than a longest turn's credit is left.* Rounds ended with credit unused, and the operator class got 22% of a full thread in place of 25%.
- *The queue to a hub's thread overflows.* It was not the cause, but was a weakness: all keys shared 32 places, so one validator could have the hub's connections dropped.
  Each key now has 16. `a_validators_many_connections_do_not_keep_the_hubs_from_a_busy_thread` shows it.
