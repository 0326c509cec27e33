# After `repair-store`, a signer's credit was not refunded

State: fixed
Found by: an independent test of the operator's tools
Cost: If a signer's row is damaged, the repair asks the ledger and a hub about each account that is in no sound row.

The rebuilt row had only credit. Without its past refunds, the store took the ledger's count for another copy's, and pledged as much. Without its pairs, nothing was refundable unasked.

**The fix.** The repair finds the accounts that are in the books and in no sound row. The ledger names their signers, their hubs give their totals, and the books give their refunds. The ledger's count is not used for those, since it may hold another copy's refund that is still to be debited. A pair whose hub does not answer comes back with its payer's next order.

Test: `test_a_repaired_signers_credit_goes_back_unasked_although_it_had_a_refund_before`.
