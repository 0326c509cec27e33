# How long the checks take

`./check` took about 18 minutes on 32 cores, and the aim is under 15: Rust tests 386 s, interop 232, the independent
check 193, planted bugs 176, clippy 81 and S3 56, one after another. No test's limits, load or seed could change.

**Everything was compiled at least twice.** `cargo test --timings` showed 695 units. The dev profile said `panic = "abort"`,
which tests ignore and the programs that they start do not. Now each `main` installs a hook that aborts. Then three
scripts each built again with a slightly different set of features. Two are now handed the program that the Rust tests
ran, and the planted simulation is built as an example, which shares the tests' features. SQLite's one file of C was
the longest unit, and is now less optimised in tests.

**Most tests wait for blocks, and leave the cores idle.** Running them all at once would be quickest, but a fault test
that shares cores or a busy disk tests the scheduler. So there are three stages of two lanes each:

| Stage | One lane | The other | Kept apart by |
|---|---|---|---|
| 1 | build 103 s, clippy 26, planted build 66 | installs 116 | nothing is timed |
| 2 | simulation 34, planted bugs 40 | the independent check 148 | 20 and 12 cores; simulations use no disk |
| 3 | Rust tests, about 290 | S3 13, interop 141 | 28 and 4 cores. They do share the disk |

With fewer than 16 cores, the lanes of stages 2 and 3 take turns, as before.

That run of `.ci/run`, on a fresh Zen 3 of 32 cores, took **639 s**. It stopped short of the last small test programs and
the doc tests, at a pinned format that the commit under test had not yet raised. We have not timed two cores.
