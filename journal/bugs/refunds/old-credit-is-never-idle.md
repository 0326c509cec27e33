# Credit that 0.2.0 had saved in PostgreSQL was never refunded as idle

State: fixed
Found by: a review of the fixes to refunds
Cost: An instance with a refund key reads the signers with undated credit once.

The search for idle credit goes by a column that is set when a signer's row is written. 0.2.0 left it null for credit that it would not refund, such as that of two accounts together. A file reads the rows themselves.
Each instance now fills the column in before its first search.

The conversion to format 3 now dates every row, and the pass at each start is gone. `the_first_formats_credit_calls_answers_refunds_and_receipts_are_all_there` checks that.
