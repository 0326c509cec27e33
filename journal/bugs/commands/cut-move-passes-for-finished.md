# A `move` that had been cut short exited with 0 if the target account had any deposit

State: fixed
Found by: a tester of the fixes
Cost: The ledger's record of an account has one more field.

The first move ended after the payout. The second found nothing to move and reported success, while the money lay on the owner's key.

It took any deposit in the target account for the first move's.

The ledger notes how far an account's payouts have been moved. The command now reads that, and exits with 3 unless the last payout has been moved.

Test: the scenario `test_a_deposit_at_the_target_does_not_pass_for_a_finished_move`.
