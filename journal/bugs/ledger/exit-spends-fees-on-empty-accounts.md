# `exit` spent its owner's last fees on accounts that had nothing left

State: fixed
Found by: an independent test of settlement
Cost: none.

`accounts open` left an owner ten fees. Ten of its eleven accounts were spent when the hub was frozen. `exit` paid for ten refunds of 0, and could not pay for the one of 1,000,000.

**Cause.** Only `hub wind-up` looked at an account's leaf before it sent a refund.

**The fix.** Both use one function, which sends none if the leaf leaves nothing. An account that only presented receipts have emptied still costs a fee, since the ledger does not say what those came to.

Test: `exit_pays_a_provider_exactly_and_only_once`.
