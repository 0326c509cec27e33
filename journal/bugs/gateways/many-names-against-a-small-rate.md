# Thousands of providers can stall an established provider on a thread, if its rate is not twice theirs

State: open
Symptom: An attacker with about 15,000 registered providers can stall a provider that has little traffic for over 10 s.
Found by: the repair of the stall by many names

No answer is wrong and nothing is lost. The attacker pays for about 15,000 registrations and accounts, and each name must keep up more than half of the victim's rate. Against a provider with a rate of 1, one payment a minute is enough.

**The cause.** [Heavier callers now go first in every second round](../relays/many-names-with-a-rate-of-one.md), but among callers of about the same weight each gets one whole turn. One can take a millisecond, so 15,000 take over 10 s.
Heavier callers that fill those rounds by themselves would have the same effect on a lighter one. Neither was run on real processes.

**No order of turns can cure it.** Before their costly turn, the names can behave exactly as their victim does. Serving the cheapest last turn first fails if they begin with a cheap one, and the newest first if they arrive one by one. Either might pass the test below and leave the attack.

**What is left to try.** A turn could be cut short by its caller's weight, in bytes read and in delegations checked. But a connection's weight is only its own provider's rate, so that would slow one that carries many siblings' vouchers. It was not built.

**The test.** `many_callers_do_not_each_get_a_long_turn_ahead_of_one_of_the_same_weight`.
