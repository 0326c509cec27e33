# Converted or restored credit was not refunded once its payer had moved

State: fixed
Found by: an independent test of the operator's tools
Cost: A new request for a refund costs a read of the store and two lookups. It waits up to 3 s for the hubs of the owner's other accounts.

`refund` said that there was nothing to refund of 200,000. Such credit has no pair's row, an order brings back only its own account's, and no account gets back more than it has paid.

**The fix.** A request first learns the totals of its owner's other accounts with that signer.

Test: `test_restored_credit_is_refunded_although_its_payer_has_moved`.
