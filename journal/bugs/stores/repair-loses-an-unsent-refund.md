# A refund was lost if its signer's row was damaged before it was sent

State: fixed
Found by: a review of `repair-store`
Cost: In that case `repair-store` first waits for 300 blocks, which is ten minutes.

The commit that debits a refund saves its transfer in the signer's row. With that row damaged nobody sent it, and the repair took every refund in the books for paid.

If a damaged row had a refund open, the repair now compares the books with the ledger's count. An instance may still have the transfer in memory, so it waits until that can no longer land. What was not paid is credit again. It is pledged, since the count can also lack a refund that 0.2.0 made.

Test: `test_a_refund_that_was_unsent_when_its_row_was_damaged_is_not_lost`.
