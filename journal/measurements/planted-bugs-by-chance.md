# Planted bugs that a test caught only by chance

**The problem.** One check reported `damaged-layer-kept` as not caught.

**The cause.** The scrub's test rotted each replica's first layer by name, and names are random. The test's machine keeps its three oldest layers, and rewrites the fourth in every checkpoint.
So if the rot fell on the fourth at all three replicas, which is one run in 64, it went away although damaged layers were kept. The machine's speed played no part, and the scrub was sound.

**The fix.** The test rots the oldest layer. Without the bug there is only one layer at that point, so the test demands the same of a sound replica. It caught the bug in 52 of 52 runs, and passed 12 of 12 without it.

**The others.** Fifteen bugs are caught by tests of rules or single parts, or on a simulated clock. Seven more use real groups of replicas. Each was caught in 12 of 12 runs, with 24 runs at once on two busy cores.

| Bug | What catching it depends on |
|---|---|
| `votes-below-the-floor`, `replaced-machine-trusted` | The wrong election must end within 4 s |
| `read-without-a-quorum` | The leader that was cut off must still think that it leads |
| `partial-transfer-installed` | The cut must come before the end of a transfer that takes seconds. It was caught in 40 more runs of 40 |
| `kept-layer-removed`, `last-layers-removed`, `witness-not-updated` | Nothing that we found |

`partial-transfer-installed` was caught in only 11 of 16 runs of its test on a group. The whole checkpoint fits in the receiver's buffers, so the cut probably often came after the last byte. That test is unchanged. The bug is now given to a new one, which ends a transfer after exactly half of a layer.

## `voucher-in-the-wrong-epoch`

One check caught it in none of 600 seeds, and the check before only at seed 219. Its line now gives only a receipt's later tellings, so the simulation nearly always fails earlier, as `lost receipt`, and never judges the roots. That was so in 8 of 16 seeds of `faults`, and the other 8 passed.

`wrong root` shows when the first telling is lost. That was so in 1 of 32 seeds of `busy`, which is now its story. The planted line, the violation and the 600 seeds are the same.
