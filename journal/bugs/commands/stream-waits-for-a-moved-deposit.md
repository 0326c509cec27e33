# After a move, a stream at a second provider waited a minute and failed

State: fixed
Found by: an independent test of the wallets
Cost: None.

A wallet with a stream at one provider asks another about the deposit before it starts one there. It took the old account's `available` of 0, and ignored the `moves` beside it. All three wallets now follow those, and ask again.

Test: the case "A stream that learns of a move" in `sdk/wallet-cases.txt`.
