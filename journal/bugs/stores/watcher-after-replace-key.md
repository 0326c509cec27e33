# After `replace-key`, a running watcher went on claiming, and lost its receipts at a freeze

State: fixed
Found by: a tester of the operator's procedures
Cost: A watcher makes one more lookup on the ledger every 10 s. A gateway whose key is replaced stops.

A gateway had a receipt in no root, its hot key was replaced, and the hub was frozen. The gateway ran through the whole window and called itself ready, and the receipt was never paid.

Anyone may claim, so all looked well. But validators give a pair's proof, and the ledger takes a reservation, only from the current key. Nothing told the operator to restart.

The watcher now compares its key with the ledger's record, and ends with an error that says what to do. `replace-key` says it too. The old key cannot be allowed to go on presenting, since it may be a thief's, and the proofs show the provider's pairs.

Test: the scenario `test_a_gateway_whose_key_was_replaced_stops_and_presents_with_the_new_one`.
