# On Solana, a small bid kept roots and exits out until a window ended

State: fixed
Found by: a reading of the documents
Cost: While nothing lands, a mirror may pay up to 0.01 SOL for each root or exit.

Every late transaction bid `priority_lamports`, whatever it was and however late.

A root's or an exit's bid now rises to `max_priority_lamports`, by default 2,000 times as much, before the mirror gives it up. A bidder that pays more than that for every block of a window still wins, as in any auction.
Strangers' exits that fail or repeat would drain the wallet for one fee each. So the mirror first tries the action on a copy of its book, and bids only if that changes something.

Test: `an_exit_gets_in_although_others_bid_more_than_usual`.
