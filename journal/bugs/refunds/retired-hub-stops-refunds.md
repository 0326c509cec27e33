# After a hub's retirement, its former payers never got a refund

State: fixed
Found by: an independent test of the operator's tools
Cost: If such a hub left a sum unpaid and has no validator, each of its payers keeps that much as credit.

A refund waits until roots hold all that its signer has paid, from every account. A hub that has paid out may lose its validators, so those leaves could never be read again.

**The fix.** At such a hub the store compares its takings with what the ledger has paid it. If nothing is unpaid, no leaf is needed. Restored credit has lost its pair's row too, as a later test showed, and gets that total from the store's own takings.

Test: `test_a_refund_needs_no_validator_of_a_hub_that_has_paid_out`.
