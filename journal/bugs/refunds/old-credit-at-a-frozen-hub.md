# Converted or restored credit was not refunded once its hub was frozen

State: fixed
Found by: independent tests of upgrades and of backups
Cost: Such a request for a refund needs the ledger and a validator.

`refund` exited with 0, and said that none of the credit was free.

**Cause.** An account gets back no more than its pair's total. A conversion or a restore leaves no pair's row, and a frozen hub was never asked for one.

**Fix.** A request that names such an account takes the total from the frozen root, or from a presented receipt, once the ledger has confirmed its key. The payer must name the account that paid, and nothing is refunded unasked.

**Test.** `credit_with_no_pair_is_refunded_at_a_frozen_hub_up_to_what_its_account_paid`.
