# A mirror that had lost its disk could not start from a node that prunes

State: fixed
Found by: an independent test of the Solana tools
Cost: Such a mirror takes 12 s longer at each start, and keeps the program's accounts in memory. They must fit one answer of an RPC node.

The tokens stayed in the vault, but nobody could reach them through that mirror. Without a checkpoint, it replayed every instruction since the founding.

It now builds its book from the program's accounts, if most of its nodes lack the history. A balance's account does not say whose it is, so it enters the book when a query or an instruction first names its key.
Storing the key in each account was passed over: it costs rent, and older accounts would lack it. Fetching a checkpoint from a peer does nothing for a fleet's only mirror.

A transaction from before the restore is `Forgotten`, and never `Expired`. [Earlier feeds](feeds-are-lost-with-the-history.md) are refused, and never shown as empty.

Tests: `a_mirror_with_no_checkpoint_starts_from_a_node_that_prunes` and `a_transaction_in_the_lost_history_does_not_pass_for_expired`.
