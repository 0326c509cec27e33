# A replaced validator keeps its open connections to the ledger's admitted port

State: open
Symptom: A validator's key that has been replaced keeps the connections that it has open to the ledger's `admitted` port, up to 16 at each replica, until that replica restarts. It can sign no root.
Found by: an independent test of replaced keys

**The cause.** The port checks a key only when it connects.

**Weighed, and not built.** To check again at each block is a few lines. But an honest validator that is replaced must go on reading, since it keeps its leaves until it has seen its successors certify a root, and this port is its only way to the ledger. So the ledger would first have to remember whom it replaced, until the next root, and that changes its state and the Solana program's.

**The test.** `a_replaced_validators_open_connection_to_the_ledger_ends`.
