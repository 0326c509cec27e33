# A provider could replay an account's move for ever

State: fixed
Found by: the repair of unsigned moves
Cost: A wallet whose settings still name the old account after 30 days no longer follows it.

After a move there and back, the first signature still led wallets to the account that had been left. If the owner funded that again, a hostile site could be paid from it, within the wallet's limits.

A wallet cannot see the ledger, so it cannot know that a move was undone. Numbering the moves would protect only a wallet that has seen the later one, and has not restarted. So the signature now has an expiry, and can be replayed only until then.

The first version changed the two actions in place, and a ledger's folder that held one no longer opened. They now have new numbers, and `the_bytes_of_a_move_without_an_expiry_never_change` pins the old.

Test: "Nor does a move that has expired" in `sdk/wallet-cases.txt`, which all three wallets run.
