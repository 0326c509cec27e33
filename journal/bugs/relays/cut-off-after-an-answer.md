# A relay told a provider that it was cut off, just after it had passed on the hub's answer

State: fixed
Found by: seed 15 of the simulation of a backlog
Cost: None.

No answer was wrong. One provider of 1,200 left a working relay 90 ms after the hub's return from a blackout, and sent its unanswered vouchers again elsewhere.

A relay looks every 250 ms at which hubs it can reach. Until it had withdrawn a `CutOff`, it answered every ping with another, although its links might be passing on answers again.
A provider stops looking for another way at an answer, and starts again at a `CutOff`. The reply to a ping now asks whether the hub is still unreachable.

`a_relay_that_has_passed_on_an_answer_no_longer_says_that_it_is_cut_off` failed 6 of 6 times before the fix, and passed 16 of 16 after it.
Seeds 0 to 15 now pass, but other changes have reshuffled them, so that shows less.
