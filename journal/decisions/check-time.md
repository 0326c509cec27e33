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

## Three lanes, once there were attacks

The attacks were first appended to the lane of the interoperation tests, which had 4 cores. That lane would have taken 10 minutes, while
the independent check's 12 cores stood idle for part of stage 2. These are single runs on a machine that others were using, at load averages of 25 to 130:

| Suite | Cores | Time, s | Cores that it used, on average |
|---|---|---|---|
| The independent check | 12 | 150 to 191, in eight runs | 2.3 |
| Attacks on the listener | 4 | 124 | 1.7 |
| Attacks on the gateway | 4 | 100 | 1.1 |
| Attacks on settlement | 4 | 78 | 1.1 |
| Interoperation, in two parts | 4 | 303 | 1.3 |

The attacks on the listener have the thinnest margins, and one failed on those 4 shared cores. They also open tens of thousands of sockets.
So they now follow the independent check, beside the simulations, which use neither the network nor the disk. The other attacks have a lane of their own.

| Stage | Lanes, and their cores out of 32 |
|---|---|
| 1 | builds and lints; installs |
| 2 | simulations and planted bugs, 20; the independent check and then the attacks on the listener, 12 |
| 3 | Rust tests, 20; interoperation, 6; S3 and the other attacks, 6 |

A failure used to end its lane, so one flaky test hid every later suite. Now all the tests run, and the failures are listed at the end.
With the fourth stage that the round of bug fixes added, the whole script took 29 minutes on 32 cores.

**The independent check needs its cores.** One run in eight failed, because a hub changed its leader while only validators had faults. The links of all three groups had stalled
together several times, and they all pass through one process of proxies. That process needs at most 38% of a core, but beside other people's builds
it waited for a core as long as it ran. So we blame the shared cores, and changed no limit.

## A host that takes time away

One run of CI took 65 minutes instead of 35, and failed. Soon afterwards, the host was seen to take away half of the time that the machine asked for. Its cores are virtual, so a lane's own cores do not shield it from another lane that keeps the rest busy.
The simulations and the tests with the tightest limits now have a stage each. The search for planted bugs tries one seed at a time from one queue, and so no longer finishes a batch of 16 for a bug that is already caught.
CI shows only the end of the output, so the reasons for each failure are repeated there.

The tests of the benchmark each run a whole fleet. With 15 at once beside other lanes, the host took 19 cores away, and three of them failed for want of time: waits of up to 15 s, and a sender's full queue. None had a wrong answer. They now run five at a time, with the machine to themselves, and with the same workloads and limits.

## Steps in place of lanes

The check had grown to between 37 and 59 minutes, and the aim is 20. Each of five stages lasted as long as its slowest lane, the two longest suites ran one test at a time, and `cargo test` ran one program at a time.
Now there are three stages, and a step starts as soon as it can have its cores. These are single runs of single steps, on four cores of a machine whose load average was 25 to 270. All passed.

| Step | Time, s | CPU, s | What changed |
|---|---|---|---|
| The gateway's attacks | 187 | 563 | Six shards. Earlier, on a busier machine, each sixth took 250 to 325 s |
| Interoperation | 217 | 669 | Four shards. There each third took 330 to 380 s |
| Rust tests, four at once | 1,027 | 950 | One queue. They sum to 4,100 s at a quarter of a core each, so three now share two cores |
| The benchmark's tests, two at once | 383 | 699 | Four at once on 12 cores, beside the next row and the independent check |
| The listener's first eight attacks | 205 | 448 | |
| Floods by providers; by others | 382; 244 | 409; 223 | |
| Planted bugs that tests catch, one at once | 267 | 42 | They left the stage that keeps every core busy, and two now run at once |
| Attacks on settlement; on answers; open bugs | 107; 49; 75 | 177; 38; 165 | |
| The verifier's proof; the alert rules | 221; 48 | 200; 50 | They run during the build |

The project's own crates take about 2,300 s of CPU to build, the planted copy 800, and the seeds 3,800 to 4,350. From these we expect the stages to take about 7, 4 and 10 minutes on 32 cores. That is an estimate.

| Option | Outcome |
|---|---|
| Plain xdist for the two long suites | Not built. Each worker would open every test's account, and only one would audit its books. `--dist=each` with a plugin of ten lines gives each a fixed share, and one report |
| Tests in real time beside the simulations | Not built. With 18 cores busy the host once took 9 away, and cores of their own do not shield tests from that |
| Steps that call `cargo test` | Dropped. The benchmark's crate records the commit, so a commit during a run caused 900 s of building. Later steps now take nextest's list of the programs that were built |
| A higher `opt-level`, and the longest scenarios first | Not tried |

nextest gives each test a process, so the lock that made the listener's attacks take turns no longer held. A test group does that now.

## The first whole run

On 32 cores, with the dependencies built, it took 1,275 s: 546 to compute, 197 for the deadlines and 532 for the suites. Other work shared the machine during the first stage. Two of 29 steps failed, both for faults that are now fixed, and neither for lack of time.


## Four minutes less, by order alone

The check took 1,406 s with the dependencies built and 1,621 s from nothing, against a limit of 1,500. These are three whole runs on 32 cores, before the change:

| Stage | Time, s | Cores busy | What it waited for |
|---|---|---|---|
| `compute` | 387, 475, 524 | 28 to 30 | The CPU. The seeds took 5,000 to 6,800 s of it, and the search for planted bugs 3,650 to 4,950 |
| `deadlines` | 198, 198, 204 | 11 to 13 | Three steps of about equal, fixed length. We left it alone |
| `suites` | 701, 650, 679 | 9 to 10 | `interop`, the longest step, which got its cores only after 231 to 300 s |

No step has more tests at once or fewer cores than before. **The gains are computed, not measured,** since the machine was never free.

| Change | Basis | Gain, s |
|---|---|---|
| Each planted bug's search begins with the seed that caught it before, and each catching seed is replayed without a bug only once | 56 bugs took 613 seeds and 56 replays. Now they take 56 and 37, and some that are under way when their bug is caught. A change to simulated code can spoil a first seed, which then costs one seed more than before. After one such change, three of the four highest still caught their bugs | About 110 |
| The longest steps of `suites` go first, and so do the longest scenarios | A model of the scheduler gives the three old times to the second, and 580, 532 and 573 s for the new order | About 115 |
| The planted build goes before clippy and the doc tests, and the search no longer calls Cargo | They share Cargo's lock. The search had waited up to 64 s for it, which was hidden while the search was long | None by itself |
| `a_seed_repeats_exactly` is no longer niced | It plays 16 seeds in turn among 700 processes, and ended 30 s after all others. The long search hid this too | None by itself |

The longest scenario takes 205 s and came last in the alphabet. A model of xdist with 40 workers gives 414 s for that order, against 373 to 412 measured. It gives 297 s with the ten longest first, 276 with 80 and 255 with all.

| Not taken | Why |
|---|---|
| Start `interop`, `rust`, `scenarios` and the gateway's attacks together | 18 s better in the model, but the four hungriest steps would all start their fleets at once |
| Four planted tests at once, or two on two cores | 3 s better, or 7 s worse |
| `nice -n 19` for the seeds | A seed that gets under 10 ms of CPU in 30 s counts as blocked, and this would cut that margin to a seventh |
| A higher `opt-level` for the simulation | Not measured. It is the largest cost that remains |

The scenarios that unpack one old sample take turns, since its addresses are on its ledger. At a load average of 150 to 300 that queue took 14 minutes. On a quiet machine none waited over 83 s.

With those changes, two whole runs from fresh clones passed in 1,336 and 1,175 s. The first shared the machine with other builds. The second's stages took 420, 201 and 554 s, and `./check quick` then took 110. A third run [failed one scenario](../measurements/eased-tests.md#a-wait-on-a-sampled-metric).

## Seeds that repeat, and less waste

The check took 25 to 28 minutes, and two of five runs in CI failed by chance. The aim is 23 minutes from a fresh clone.

| Change | Basis |
|---|---|
| Test builds leave out aws-lc's jitter entropy | A sample of 60 scenarios spent 39% of its CPU on seeding it, in some 1,500 starts. Not measured again by itself |
| The simulator has the program's allocator | 6 to 9% in three earlier turns |
| A scenario's registration and deposit share a block | One block of 2 s less for each of about 800 fleets. The ledger's [own first start](drawn-id.md) takes some of that back |
| CI keeps its built libraries outside the clone | The build then took 216 s, for 3,460 s of CPU, all of it for the project's own crates |
| Each fresh seed is a hash of the source and the tests | A failure repeats on its commit, and a change to a document draws no other |

| Not taken | Why |
|---|---|
| Copy one `initdb` folder for every server | A store knows its database by the cluster's system identifier, among other things. Copies would all have the same one, so tests of a move or a restore would test something else |
| Play every seed that has ever failed | The journal names 19 of the promises and 5 of the independent check. One of the promises takes 245 s on 6 cores of its own, so those alone would fill the machine for 15 minutes. And the stories have changed since, so most no longer deal the faults that they failed with. The check plays 4008 and each that fails from now on. `tests/check/search --earlier` plays the rest |

**A group's tests on the simulated clock.** The harness already built each replica's `Host`, so a test needs no rewriting. It becomes one more process of the world, and each replica gets the world's network and threads, with a real folder in memory. Each process has a runtime of its own, so that a kill ends its tasks. The test holds handles into those runtimes, so their clocks are put forward to its own. 27 tests of failovers, leadership and slowness took 22 s in all that way, against 183 s in real time, on a busy machine. Tests that block a thread cannot be ported, since all threads take turns.
No original is retired yet. That needs, for each, the same bug to be caught with its fix undone.

**The first whole run** took 1,899 s from a fresh clone: 809 to compute, with 6.5 cores stolen, 228 for the deadlines and 862 for the suites. Three planted bugs were hidden by the groups' new defences, and their search took 4,838 s of CPU before it was stopped. One scenario took 620 s. So that run says little about the changes above.

**The second whole run, of 885f08fa, did not pass.** With the libraries and most crates built, it took 421 s to compute, and 426 for the deadlines, of which 212 are the kept seed of the independent check. Those stages passed. In the last stage the host began to take a third to a half of the machine's time, and attempts to repeat the first failures were run beside it, at a load of 185.

| Step | What failed | What is known |
|---|---|---|
| `scenarios` | One of 833, a new marked test that ended with the client's error and not an assertion | Fixed |
| `interop` | `test_eight_processes_on_one_account_fail_no_call[no room under the ceiling-stream]`: three of 80 streams ended with `over_ceiling`, at 290 to 320 against 250. The payouts' test then found 40 units of that account without a receipt in its records | [Fixed](../bugs/wallets/stall-loses-a-calls-place.md). A stall of 2 s cost a call its place in its signer's queue, by a rule that 8765dfb2 has too |
| `attacks-settlement` | `a_validator_that_sends_admissions_does_not_delay_roots` waited 120 s in vain for its flood's first 500 answers | **Not explained.** It took 23 s in the first run. On the starved host it took over 45 s eight times, and passed once in 71 s, with the ledger's intake busy throughout |
| `promises`, seeds 2542226167 and 4008 | Only B9. Seed 4008's three listed waits were 14 to 16 s | They ran during the extra load. That this caused it is not shown |
| `attacks-answers` | Two of `freezes` | The same. All five of that file passed when run again by themselves |
| `attacks-gateway` | Most of its tests ended with errors, and it was stopped | The same. It had passed in the first run |

A run of the promises with the next commit's seed, 2298937780, failed too, while the host took half of the time. It is not among the kept seeds yet.

## Asking less of the host

CI then failed 3a61fbbf in six steps, after 2,205 s. Nearly every failure fell in the same few minutes of the last stage, in tests that share nothing: fleets that never started, a database that did not, a command that took over 30 s. Tests ran up to ten times as long as usual. The timed stage before, and three runs of the promises afterwards, passed. That is two hosts which stalled at the same point, so we measured what that stage asks of one. On a calm host, the same commit had no failure in the four minutes that we watched.

| In the stage's second minute | Before | With `tests/check/frugal` |
|---|---|---|
| Cores busy | 12 to 18 | 12 to 15 |
| Anonymous memory, for 460 nodes and commands | 25 to 31 GB, two thirds of it in huge pages | 9.7 GB |
| Huge pages touched for the first time, a second | 500 to 1,400, or 1 to 2.8 GB | Under 10 |
| Flushes of the machine's one disk, a second | 5,000 to 7,000 | 1,700 to 2,700, from the floods |
| Discards a second | 450 to 1,400 | 17 to 39 |
| Context switches a second | 190,000 to 280,000 | 180,000 to 310,000 |

So the cores were under half full, and the load was on memory and the disk. A virtual machine hands free huge pages back to its host, and must ask again for each. **That this caused the stalls is a guess,** since we cannot see the host, or make it stall.

The Rust tests, the scenarios and the interoperation tests now run without huge pages, in a temporary folder that is an ext4 in memory. The tests that bound a process's size keep their huge pages. The benchmark's tests, the floods and both independent checks keep them and the real disk.

| Not taken | Why |
|---|---|
| A plain tmpfs | It never reuses an inode's number, so the tests of copied folders would be weaker |
| Small pages in the product, until a process is large | A relay is small and busy, and huge pages were worth 0.3 to 0.5 µs a receipt in a trial of the hub |
| Fewer tests at once | The stage would be longer, and a stall of ten times fails a test whatever runs beside it |

**Every call of Cargo built the benchmark and the program again,** for 1,450 s of CPU with their tests. The two crates share a build script, which asked to be run again whenever `build.rs` changed, and the benchmark's folder has no such file. Cargo counts a missing file as changed.

**A disk that stayed dead after its power cut.** The next whole run failed one scenario with an I/O error on a file system that it had just mounted again. The kernel's log showed the shut-down file system living on for 60 s. All workers shared one namespace of mounts, and a scenario that gives a process its own name server copies that namespace, with every other worker's disks in it. `mount` then found the old loop device, and its dead file system. Each worker now has a namespace of its own.

That run, of 713bd972, took 2,004 s with the libraries built: 646 to compute, 447 for the deadlines and 910 for the suites, with about one core stolen. Its only other failure was [a real fault of a group's start](anchors-of-groups.md). Both seeds that had failed on the stalling host passed, and are now kept. The five kept seeds and their two extra turns are most of what lies between this and 23 minutes, with a scenario that waits ten minutes by design.

**A test that fails on crowded cores.** `test_a_silent_name_server_does_not_throttle_calls_to_the_api` passed in that run. Beside builds, at a load of 100 to 135, it failed in four of five tries. The three whose output we kept had no failed call, and 2 to 9 of 6,900 that took 10.05 to 13.7 s. At a load of 50 to 65 it passed six of six. Its stand-in API has Python's backlog of 5, and the kernel counted over 1,300 overflows in its network, so the waits are probably repeated SYNs. That is not shown: three of those six had a longer backlog, but the load had gone by then. The test is unchanged.

**The next whole run, of 43c58834, passed** all 38 steps in 1,919 s: 555 to compute, 456 for the deadlines and 908 for the suites. The libraries were built, and the host was calm. After one more commit, which makes the benchmark and the program build again, `./check quick` took 167 s.
