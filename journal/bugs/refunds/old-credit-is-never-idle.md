# Credit that 0.2.0 had saved in PostgreSQL was never refunded as idle

State: fixed
Found by: a review of the fixes to refunds
Cost: An instance with a refund key reads the signers with undated credit once.

The search for idle credit goes by a column that is set when a signer's row is written. 0.2.0 left it null for credit that it would not refund, such as that of two accounts together. A file reads the rows themselves.
Each instance now fills the column in before its first search.

Test: `test_idle_credit_that_an_earlier_release_did_not_date_is_refunded`.
