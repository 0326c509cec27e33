# A simulation that repeats

**Problem.** The worst bugs of a replicated system need three faults within one sync. Real processes
meet those by luck, and cannot be made to meet them again. We wanted the real nodes under a seed.

## One runtime a process, stepped in turn

| Option | Verdict |
|---|---|
| One paused tokio runtime for all | Not built. It cannot tell whose a spawned task is, so it could neither crash nor pause a node |
| `turmoil` | Not built. It works as below, but its sockets and disk are not our `Host`, and openraft's own use of it needs forks |
| A paused runtime for each process, each advanced by one tick in turn | Chosen. A crash drops a runtime, a pause skips it, drift gives it a longer tick |

The price is that a message takes at least one tick (2 to 10 ms), and that computing takes no time.

We expected a library to defeat exact replay. Two tried: tokio draws the order of `select!` and of
`watch` wake-ups at random, and openraft its election timeouts. Both can be seeded, tokio only with
`--cfg tokio_unstable`, hence `.cargo/config.toml`. A test compares a hash of every byte sent, and its time.

Each seed runs in its own process, since a broken invariant aborts. A seed simulates about 40 s. It
cost 1.3 core-seconds on average in the test build, where openraft's own assertions run, and 1.4 to
2.7 times less in the release build (four seeds). We had aimed for under one in both.

## Checking without looking inside

The checker recomputes each root from receipts. Two things defeat a plain replay. A voucher sent
twice can be accepted once and refused once, so a chain may have a gap; and nobody sees how much was
left when a withdrawal reached the hub. Reading the leaves from the hub would have checked the hub
against itself. Instead the checker tries every value that the promises allow, and one must give the root.

## What we guessed wrong

The first version passed 1,000 seeds after a single fix, which said more about it than about the
nodes. We added threads that are kept waiting, restarts on the cache that a failed sync leaves
behind, and reads during faults. The four bugs that followed ([bugs-found.md](../measurements/bugs-found.md)) showed
in between 1 seed of 200 and 1 of 8,000. So the 200 seeds of `./check` would have missed most of them:
run 20,000 after changing the replica or the link.

We also took "3 s after a leader fails" for something the simulation could demand as it stood, and
199 of 200 seeds failed. The client library holds an early voucher for 3 s on purpose. With bare
links only, and one fault at a time on a minority, all 200 seeds had every answer within 3 s. That
was an experiment; the standing check is the promised 10 s, with the hold counted as waiting.

## The long run

**Seeds 0 to 19,999 all pass** at commit ad1e8f1 with the fix of 30cd462 applied, in the release
build. That took 19 minutes on a busy machine, or 0.64 core-seconds a seed. It was the fifth try:
each of the others was stopped by a bug.

| Simulated time | Receipts returned | Roots recomputed | Power cuts | Kills | Disks wiped, rewound or corrupted |
|---|---|---|---|---|---|
| 228 hours | 7,191,228 | over 274,000 | 292,878 | 179,827 | 60,924 |

At `b88d554`, with the archive, disputes, pacing and fairness in, fresh seeds 100,000 to 119,999 all passed at the first try, and so did
100,000 to 101,999 of the dead hub.

At `6658775`, seeds from 200,000 on all passed at the first try: 20,000 usual ones, 2,000 of the dead hub and 4,000 of the busy one.
At `e8374b9`, seeds from 300,000 on did too: 20,000, 2,000 and 2,000.
At `a74d749`, from 500,000 on: 20,400, 2,040 and 4,080. At `f73be4a`, from 600,000 on: 20,160, 2,100 and 4,200.

## Planted bugs

They could have been `cfg` switches in the product. We keep them as substitutions, applied to a
scratch copy, so that no flag can bring one into a release and the source reads without them. All go
into one build, each behind a variable, which also gives the control: the same seed with the bug off.
All six (the deposit check is off by one in each direction) were caught within the first 48 seeds,
in each of three runs at different commits.
