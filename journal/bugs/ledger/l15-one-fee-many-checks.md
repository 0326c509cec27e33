# Repeating one transaction bought over 15 times as much of the ledger's CPU for its fee

State: fixed
Found by: a trial of the other reviews' leads
Cost: Each transaction takes a shared lock twice at intake, which was not measured.

Sixty-four connections sent the same costly transaction four times each, and the ledger verified most of the copies for one fee.

Intake screened each copy against the applied state, which lacks the rest of its batch, the batches still in the log, and those of the other threads.
For the same reason a sender with money for one fee could have many different transactions verified.

The threads now share a record of what is being verified or proposed. A copy whose sender's signature holds waits for the first one's verdict, and the fees of
a sender's transactions in that record count against its balance. Each listener of each replica still verifies its own copy.

Tests: `each_fee_pays_for_one_verification` in the ledger's intake, and the scenario `test_one_fee_does_not_buy_many_checks_of_a_transaction`.
