# A top-up of exactly the recent fees hid them from `books`

State: fixed
Found by: a review of [a fix](books-miss-forgotten-blocks.md)
Cost: Two more lookups at each of a seller's looks, and an index at each ledger node of one row for each sender in the blocks that it keeps.

Blocks were read only if the hot key's balance had changed, and a balance that added up was taken to show that forgotten blocks held no fee.

**Fixed for all time in which no instance looked.** Those blocks are now always read, and if any is forgotten the books say that the fees are unknown. So a start or `books` after a long stop reads all that the ledger keeps, and a seller saves its place every four minutes.

**That left the time between two looks.** Reading every block would close it, but thousands of providers would each fetch the whole ledger. A sum of each key's fees on the ledger would too, at two more accounts in every transaction on Solana.

**Fixed by asking the node.** `LastSent` names a block after which a key has sent nothing. It is an index of the kept blocks, so no rule, checkpoint or Solana account changed. A look now reads the blocks unless the balance is the same *and* the key has sent nothing. Forgotten blocks count as sent in, which replaced the constant of 30 unread blocks.

The first marked test of forgotten blocks demanded a fee of 1 from balances of 90 and 589, which a top-up of 499 and no fee give too. `no_top_up_in_a_forgotten_block_makes_the_fees_pass_for_known` has that same input and the exact top-up, and demands the least fee and the word that it may be more.

Tests: that one, `test_a_top_up_of_exactly_the_fees_hides_none_while_no_gateway_runs`, and `test_a_top_up_of_exactly_the_fees_hides_none_between_two_looks`.
