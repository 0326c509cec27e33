# A payment behind a lost voucher had no answer for 22 s while the payer's other calls filled the gap

State: fixed
Found by: the end-to-end check of the promises
Cost: A chain of early vouchers that is still moving after 7 s is refused as early, uncharged, and must be signed again.

A gateway was killed with a voucher in its hands. The payer's next payment was early, and waited for that predecessor. Its later calls signed small steps inside the gap, and each one lengthened the wait by 1.5 s. A tester's script made it 22.9 s, against 3.5 s without those calls.

The wait was meant to last while predecessors arrive, and the library cannot tell them from newer steps. It now ends after 7 s at the latest, which leaves 3 s for the first and the last commit.

The last case of `a_total_that_moves_lengthens_the_hold_only_by_the_wait_for_its_next_step` shows it.
