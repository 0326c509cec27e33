# A mirror dated a block by when it replayed it

State: fixed
Found by: an independent test of settlement
Cost: None.

After a mirror had lost its disk, `books` moved a payout into the next day.

A block now has Solana's date of its last instruction. An empty block, of which the books read nothing, still has the mirror's.

Test: `a_block_has_solanas_date_whenever_it_is_replayed`.
