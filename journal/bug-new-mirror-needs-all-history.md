# A mirror that has lost its disk cannot start from a node that prunes

State: open
Symptom: A mirror with no checkpoint never serves if its RPC nodes have pruned the program's history. Give it an archive node, or a copy of another mirror's `checkpoint`.
Found by: an independent test of the Solana tools

The tokens stay in the vault, but nobody can reach them through that mirror.

**The cause.** Without a checkpoint a mirror replays every instruction since the founding.

**No fix was tried.** The program's accounts have the book, but not the hubs' feeds, which exist only as a result of the replay. So the state must come from another mirror, which needs a protocol for it.
