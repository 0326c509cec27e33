# Instances each paid to present the same receipts, and ran out of fees

State: fixed
Found by: an independent test of a fleet under load
Cost: Two small commits for each claim and each try at presenting. If an instance dies meanwhile, the others wait up to 15 s.

Six instances shared a database, and a hot key with its 50 kept fees. Their hub was frozen with receipts that took 47. The key was drained, and up to 23,250 of 500,000 was never paid. Likewise all six sent the same claim, and so took five of the kept fees.

**Cause.** Each instance asks the ledger what is still unpaid, which shows nothing of what another has queued. They all see a freeze, or a claim that is due, in the same block.

**Fix.** They take turns, by a memo in the database that its holder renews. The next one then finds nothing left to pay for. A turn only saves fees, so an instance goes ahead without it if the database fails, or after half of what is left of the window, or for a claim after two minutes.

One transaction that all instances would sign alike was the other option. But their proofs and receipts differ from moment to moment.

Tests: `test_instances_pay_once_to_present_a_receipt`, `test_instances_that_fall_due_together_pay_for_one_claim` and `a_turn_lasts_until_it_is_ended_or_no_longer_renewed`.
