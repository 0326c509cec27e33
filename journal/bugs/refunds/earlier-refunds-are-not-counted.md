# A copy from before a refund of 0.2.0 could repeat it

State: fixed
Found by: the repair of [repeated refunds](old-copy-refunds-after-two-faults.md)
Cost: A read of all signers' rows. Once for each store, a fee of the refund key for each account that 0.2.0 has refunded. Instances that start together can each pay that fee. On Solana it uses a mirror's free accounts.

That release refunded by plain transfers, which the ledger's count lacked until the same signer's next refund. So `refunds --release` on an older backup freed that credit again.

**The fix.** A `Repay` of nothing only raises the count. A gateway with a refund key sends one for each account whose count is behind its store's, and notes when all are done. A transfer that 0.2.0 began is counted once it has ended.
One record of the whole sum would cost a single fee. But a copy that is behind it could not tell whose credit has gone, and could only stop all refunds.

An independent test broke the first version twice. It went through the pairs' rows, which a restored store lacks. And it stopped after one pass, although an old instance on the same database could refund later.

The second version [stopped after a day](late-refund-of-an-old-instance.md). Nothing counts a refund that [only a lost store knew of](lost-store-knew-of-a-refund.md).

Tests: `a_refund_that_the_earlier_release_made_enters_the_ledgers_count`, and with the real 0.2.0 `test_a_backup_from_before_an_earlier_refund_releases_nothing` and `test_a_refund_by_the_last_old_instance_is_counted_too`.
