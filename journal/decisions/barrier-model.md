# A model of the restart barrier, and the bugs that got past every check

## Problem

The restart barrier is our one new piece of consensus, and its only model was a throw-away random one that never ran the real code. A review then
found the deposed-leader bug in it. The review also planted 14 bugs, of which six passed every check. Two of those undid the barrier:
the rule in `barrier.rs` was well tested, but the code that puts it into force was not.

## The model

We use Stateright, because it is a Rust library and can call the real `RestartBarrier` and `Witness`. A TLA+ model would have been a second copy of the rule.
Running openraft itself under the checker was not an option, since it has tasks and timers and its state cannot be cloned or hashed. So Raft is abstract, in about 130 lines.

The first version did not finish. Each row is one scope with one election and every kind of restart, on four threads of a busy machine.

| Scope | First version | Without dead state | Polls kept at the peer |
|---|---|---|---|
| Three replicas, two restarts, one write, a backup at any time | over 3,800,000, stopped at 15 s | 71,266 | |
| Five replicas, two restarts, one write | over 2,100,000, stopped | 361,356 | |
| Three replicas, two restarts, steps between the answers to a poll | over 3,600,000, stopped (no write) | 636,248 (no write) | 369,181 (with a write) |

- **Dead state.** Once no restart is left, nothing can read a backup, a witness or a boot id, so they are reset. Most states are of that kind. In the same change, a leader's entries for floors got a budget of their own.
- **Symmetry.** A vote or an acknowledgement is stored with the replica that gave it, so no replica names another, and states hash alike in any order.
  Answers to a poll were at first kept by the poller, which broke that. They are now kept by the peer too.

`./check` runs nine scopes with 6.3 million states in all, which took 14 s and 107 s of CPU. Five larger scopes, with 49.7 million states, were run once and took 14 minutes. The checker found no fault in the corrected rule.

It finds each of six planted mistakes: trusting a deposed leader (with three replicas and with five), voting below the floor, not storing the floor's vote,
trusting any record in memory, hearing all peers but one, and polling once.

**A wrong guess.** We expected that polling once would need five replicas to go wrong, and it was not found with three replicas and two restarts. It needs three
restarts. A follower acknowledges an entry and is wiped. It polls the other follower, which has not got the entry yet. That follower gets it, and the leader commits it before its own sync and then loses
power, just before it is polled. The floor now lacks a committed entry, and one more wipe loses it. So a scope that finds no bug says little until it has been seen to find one.

**What it leaves out.** It has no liveness, checkpoints or leases. Only one replica at a time spreads its polls over several steps. A message from a process that has died is not delivered.

## The planted bugs

All 14 are now in `tests/planted/bugs.toml`, with three more for the new code. The runner could only use the simulation, and now also takes a named test,
which is cheaper and does not depend on luck. These are the six that had survived:

| Bug | Caught by |
|---|---|
| It votes below its floor | A group test, and 12 of 32 seeds of the new `amnesia` story when it was written |
| The floor's vote is not stored | 6 of 32 seeds of that story |
| A leader answers a read without a quorum | A group test |
| A large seal reverses its shares | A unit test of the hub |
| A root is posted on one replica's word | The same |
| The lease is not checked at the answer | The same. The window is at most 0.5 s, which is less than the simulation allows for clocks, so no seed could see it |

The old amnesia episode never let the forgetful replica learn a floor, so it tested only the waiting.

While timing this we found that the scratch build had never shared libraries with the product's. It lies inside the project and had its own copy of
`.cargo/config.toml`, so Cargo read the compiler's flags twice and rebuilt everything. That is fixed.
