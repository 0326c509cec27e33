# The restart gate, on real Raft

## Problem

A and B confirm a receipt while C lags. B comes back with an old disk, whose checksums are all sound. A is unreachable. B and C elect
a leader, and the receipt is gone. No Raft library guards against this. In an earlier randomized model, running without a gate lost a
committed entry in 13% of runs; with the rule that became R7, none in 12 million. Asking only three of four peers was not enough.

## What the model did not have to say

**The gate lives in the transport.** openraft can be told not to stand for election, but it still votes and takes over on request. So
those calls are refused before they reach it. The rule itself (`gate.rs`) is pure and has no clock.

**Raising the vote while Raft runs.** A floor is renewed every second, and its vote must be stored first, but by then Raft owns the
vote. We hand it a vote request from a candidate with an endless log. If it refuses because it has a leader, the old floor stays.

**A new group is not special.** We wanted a mark, left by `create`, that lets the first start skip the gate. But a disk rewound to just
after `create` has that mark too. So a group starts only when all its members are up.

**Majorities of lost disks.** R7 takes the highest log among the others. If most disks are wiped, that may be short, and the group would
carry on without a word; three empty folders would quietly be a new group. So we are stricter: a replica that *knows* it lost data says
so, on disk and in its answers, until it has passed the gate. If a majority says so and no leader is left, all wait for an operator.

We first thought to have a damaged replica report the highest entry it could prove it once had. If that entry was never committed and
all replicas restart together, nobody can reach it, and one bad disk stops the group. Counting lost disks has no such trap.

**A diverged replica (R8) is a lost disk.** It leaves a note, exits, and at its next start discards everything. It takes a majority that
agrees *with each other* at the same entry. Were "a majority differs from me" enough, a bug that made all three differ would make all
three erase themselves.

## Not built

A witness in memory that outlives the process would let a plain crash skip the gate. Without it, with one of three replicas down, a
second that restarts waits for the first. [docs/replicas.md](../../docs/replicas.md) has the override.
