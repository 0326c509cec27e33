# The ledger draws its id

**The problem.** A ledger's id was the hash of its genesis file, and every signature names that id. So a test network that was started from a copy of a real one's founding files [took the real one's vouchers](../bugs/commands/fleet-founded-twice.md).
Two earlier patches asked the hubs whether the ledger had run, and refused founding folders that were over a day old. Neither can help a copy that is started on the same day and reaches nobody, since it sees exactly what the real founding sees.
Anything that tells the two apart must be made at the start itself.

| Option | Outcome |
|---|---|
| The first leader logs a random salt, which takes the place of the genesis's | **Chosen.** The id is still the hash of a genesis, so the rules, their vectors and the checkpoints do not change. The machine makes its chain again from the genesis with the new salt. |
| Each founding member draws a share before Raft starts, and they exchange them | Not built. It needs a protocol before Raft, and a replica that has lost its disk would have to learn the id before it could join. |
| `fleet write` writes everything at once, and each node asks the ledger for the id at its first start | Not built. `network.toml` would still need a second step, since clients sign offline. And a copied hub would take the id of whichever ledger it reached. |
| `fleet write` prints the ledger's folders, and then waits for it | Not built. A script that starts what the command has printed would hang, where it now fails at once for want of `network.toml`. |
| A setting in `node.toml` says that the id is drawn | Not built. Replicas could disagree on it. The genesis must already be the same at all of them, so a reserved salt says it. Earlier releases took their salt from a random key, so theirs is that one with a chance of 2^-64. |

**What follows from it.**

- The group keeps the hash of its genesis *file* as its name, since its folder and its peers need a name before any entry is applied.
- A replica that restarts has no id until it has applied the draw again. It must not call a client's id wrong meanwhile, so it answers `Elsewhere`. It tells the id only once a majority has computed it, like a block.
- Such a ledger needs no witness for its founding, and has none, since no hub has a folder yet.
- Between the two steps, every key follows from one seed in the folder, as for a deployment on Solana. So either step can be repeated after a crash. The second refuses a fleet file that gives another genesis.
- The machine with the cold keys may have no route to the ledger, so the second step also takes the id as an option. A mistyped one cannot be noticed there. Every node then says that its ledger is another, before any money is at stake.
- `meterline dev`, the benchmark and the simulation keep fixed ids. They start what they write at once, on the same machine.

**A wrong guess.** We expected the status of a ledger's replica to carry its id. It does not, but the refusal of a wrong id names the right one, so no message changed.
