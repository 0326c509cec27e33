# A site could steer a wallet to any account of its key

State: fixed
Found by: a reading of the documents
Cost: A wallet whose key does not own its account follows a move only if it is given the owner's public key. A refusal of a moved account is up to 1 KB longer.

All three wallets believed `movedTo`. They now follow only a chain of the owner's signatures, which the gateway copies from [the record of a move](../../decisions/record-of-a-move.md).

A wallet speaks only to sites, so it cannot learn the owner's key from anyone whom it trusts. Hence the setting. A signature cannot be taken back either: after a move there and back, a site can still lead a wallet to the account in between, which is empty.

Tests: the two cases in `sdk/wallet-cases.txt` that have `signed=`.
