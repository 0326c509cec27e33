# `accept --attempt` paid for a voucher that the hub never saw, out of another step

State: fixed
Found by: a tester of the clients
Cost: The store's format changed.

A voucher for 100 to 110 was sent while the hub was down. The step from 100 to 130 was then accepted, and the answer to 130 to 200 was lost. The first voucher's retry exited with 0, and the last was then 10 short.

Recovery looked only at the remembered steps that end at or below the voucher. A pair's receipts never overlap, so a voucher that overlaps one was not accepted, and is now owed nothing.
If the step that covers it was lost too, [nothing may tell which was accepted](lost-steps-divided-wrongly.md).

Test: `a_voucher_that_a_receipted_step_overlaps_gets_nothing_of_a_lost_one`.
