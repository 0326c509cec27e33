# A payer paid for an answer that a migration had dropped

State: fixed
Found by: an independent test of a provider's tools
Cost: A migration also copies up to 1 GiB of answers.

A call's answer waited for its money while `migrate-store --to` ran. The payer then paid 400,000, got 410, and its money was pledged, and so never refunded.

The migration copied calls without their answers. It now copies the answers too, 4 MB at a time, in the same transaction. Closing the due calls instead would still have lost answers that were paid for.

Test: `test_a_stored_answer_can_be_fetched_after_the_move`.
