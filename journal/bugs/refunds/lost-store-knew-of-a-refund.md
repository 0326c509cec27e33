# A refund of 0.2.0 that only a lost store knew of can be repeated

State: open
Symptom: If a store is lost before this release has counted a refund that 0.2.0 made, an older backup has that credit again. It buys work, and `refunds --release` lets it be **refunded twice.**
Found by: a review of [a fix](earlier-refunds-are-not-counted.md)

That release refunded by a plain transfer, which names no provider, signer or account, and whose block a busy ledger forgets after ten minutes. The backup and the ledger's state are then the same whether that transfer was this refund or any other payment to the same owner, so no program can tell.

The restored credit is pledged, so it becomes cash again only on the provider's word.

Test, expected to fail: `test_an_earlier_refund_that_only_a_lost_store_knew_of_is_not_released_again`.
