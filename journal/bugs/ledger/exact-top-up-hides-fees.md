# A top-up of exactly the recent fees hides them from `books`

State: open
Symptom: If fees and a top-up of exactly their sum both fall between two of a gateway's looks, which are ten seconds apart, `books` **leaves those fees out.**
Found by: a review of [a fix](books-miss-forgotten-blocks.md)

Blocks were read only if the hot key's balance had changed, and a balance that added up was taken to show that forgotten blocks held no fee.

**Fixed for all time in which no instance looked.** Those blocks are now always read, and if any is forgotten the books say that the fees are unknown. So a start or `books` after a long stop reads all that the ledger keeps, and a seller saves its place every four minutes.

**What is left** lies between two looks. Reading every block would close it, but thousands of providers would each fetch the whole ledger. A sum of each key's fees on the ledger would too, at two more accounts in every transaction on Solana.

The first marked test of forgotten blocks demanded a fee of 1 from balances of 90 and 589, which a top-up of 499 and no fee give too. `no_top_up_in_a_forgotten_block_makes_the_fees_pass_for_known` has that same input and the exact top-up, and demands the least fee and the word that it may be more.

Tests: that one, `test_a_top_up_of_exactly_the_fees_hides_none_while_no_gateway_runs`, and, expected to fail, `test_a_top_up_of_exactly_the_fees_hides_none_between_two_looks`.
