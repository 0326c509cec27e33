# A payment behind a lost voucher had no answer for 22 s while the payer's other calls filled the gap

State: fixed
Found by: the end-to-end check of the promises
Cost: A voucher that is still early 8 s after it was submitted is refused, uncharged, and must be signed again. After a long outage it therefore hardly waits for its predecessors.

A gateway was killed with a voucher in its hands. The payer's next payment was early, and waited for that predecessor. Its later calls signed small steps inside the gap, and each one lengthened the wait by 1.5 s. A tester's script made it 22.9 s, against 3.5 s without those calls.

The wait was meant to last while predecessors arrive, and the library cannot tell them from newer steps. It now ends 8 s after the call began at the latest, which leaves 2 s for the last commit. A first fix counted 7 s from the first refusal, so a failover before that still made it over 10 s.

`an_early_voucher_is_answered_within_ten_seconds_of_its_call_whatever_held_it_up` shows both.
