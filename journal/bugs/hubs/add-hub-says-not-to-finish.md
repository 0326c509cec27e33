# An interrupted `fleet add-hub` said not to run it again, which left the hub without folders

State: fixed
Found by: an independent test of the operator's commands
Cost: None.

If the ledger fell silent during a transaction, the command exited with 3 and said "Do not run the command again". `resend` then admitted the hub, but only the command funds its keys and writes its folders. `add-validator` and `set-relays` gave the same advice.

The advice went by the transaction's action alone. These commands now mark their errors, and the advice is to learn the outcome with `resend` and then to run them again. In that order, the money for fees cannot be sent twice.

Test: `test_the_advice_of_an_interrupted_add_hub_leads_to_the_hubs_folders`.
