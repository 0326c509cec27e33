# `solana fund` took a program's own word for which ledger it holds

State: fixed
Found by: [a review of the Solana program](../../decisions/solana-review.md)
Cost: `solana fund` needs a mirror before it sends anything, and not only afterwards.

The command compared the id in the program's head with the network file's. Any program can write that id into its own head, so a false `--program` would have been called with the wallet's signature.

To derive the id from the program's address again would leave a search of 2^64. Instead the command asks a mirror, whose key the network file pins, which program it follows.

Tests: `a_mirror_names_its_program`, and a wrong `--program` in `tests/solana/commands.sh`. No false program was built.
