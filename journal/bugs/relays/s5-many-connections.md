# A provider that had paid itself once stalled every established provider on a thread

State: fixed
Found by: the review of everything that listens on the network
Cost: A turn that has to wait makes a few more map operations. The effect on speed has not been measured.

One provider opened 15,000 connections, and each sent one costly frame. An honest provider's median wait went from 3 ms to 4.7 s, and many of its vouchers were not served in 10 s.

The schedule ordered connections by the start of their next turn. A small weight delays only a connection's second turn, so each of the 15,000 had one turn ahead of everyone.

It now orders callers, and within a caller its connections (`listener::schedule::order`). A round still wakes as many connections as its credit is likely to pay for.
The review's trial let only one connection of a caller ask for a turn at a time. That was not taken, because all the handshakes from one address would then get one turn for each pass of a busy thread.

`a_provider_with_a_rate_of_one_gains_nothing_by_many_connections_to_a_hub` and its twin for a relay, in `tests/attacks/listener/callers`, show it. So does the schedule's unit test `a_caller_with_many_connections_gets_one_turn_ahead_of_another_and_not_one_for_each`.
