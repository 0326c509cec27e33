"""What the check runs. The stages take turns. journal/decisions/check-time.md has the measurements."""

import os

import seeds
from schedule import Step
from seeds import ROOT

TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
ENVIRONMENT = {
    # Incremental builds make slower programs, and several times as many files.
    "CARGO_INCREMENTAL": "0",
    # Seeding that source of entropy is much of a short process's work. The system's own source remains.
    "AWS_LC_SYS_NO_JITTER_ENTROPY": "1",
    # The program that the Rust tests run. To build it alone would be to build it again.
    "METERLINE": str(TARGET / "debug/meterline"),
    "PROPTEST_RNG_SEED": str(seeds.fresh("properties")),
    "METERLINE_BENCH_SEED": str(seeds.fresh("bench")),
}
WITH_PACKAGES = ("build", "packages")

# Sets of Rust tests, in nextest's language.
SIMULATED = "package(meterline-sim) | package(meterline-model) | (package(meterline-replica) & test(/^model::/))"
#: It plays its seeds one at a time. With the same priority as hundreds of others it would end long after them.
REPLAYS = "package(meterline-sim) & test(=a_seed_repeats_exactly)"
BENCH = "binary_id(meterline::bench)"
#: It bounds a node's size, so the node must have the huge pages that it has in use.
SIZE = "test(=security::silent_slow_and_flooding_connections_do_not_exhaust_memory)"
REST = f"not ({SIMULATED} | {BENCH} | {SIZE})"
FRUGAL = "tests/check/frugal "


def nextest(tests: str, options: str = "") -> str:
    """With the list that `build` makes, nextest neither builds nor waits for another step's build."""
    return f"""cargo nextest run --binaries-metadata "$BINARIES" --filterset '{tests}' {options}""".strip()


def prepare(*suites: str) -> str:
    return "; ".join(f"tests/{suite}/run --prepare" for suite in suites)


def seeded(suite: str, cores: int) -> list[Step]:
    """The suite with its fresh seed, and then with each that has failed."""
    named = {suite: seeds.fresh(suite)}
    named |= {f"{suite}-{seed}": seed for it, seed in seeds.failed("always") if it == suite}
    needs = ("build", "more-packages")
    return [Step(name, seeds.SUITES[suite].format(seed), cores, needs) for name, seed in named.items()]


STAGES = {
    # These keep every core busy, and none depends on how fast it runs. What others wait for has the higher priority.
    "compute": [
        Step(
            "build",
            'cargo nextest list --locked --workspace --list-type binaries-only --message-format json >"$BINARIES"',
            needs=(),
        ),
        Step("packages", prepare("interop"), needs=()),
        Step("more-packages", prepare("s3", "independent", "promises"), needs=()),
        Step("lint", "tests/lint/run", needs=("packages",)),
        Step("self-test", "tests/check/run", needs=("packages",)),
        Step("sdks", "tests/interop/run --sdks", needs=("packages",)),
        Step("alerts", "tests/alerts/run", needs=("packages",)),
        Step("verify", "tests/verify/run", needs=()),
        Step("solana", "tests/solana/run", needs=()),
        Step("docs", "tests/docs/run"),
        Step("planted-build", prepare("planted")),
        Step("replays", nextest(REPLAYS)),
        Step("simulations", "nice " + nextest(f"({SIMULATED}) - ({REPLAYS})")),
        *(
            Step(f"simulation-{seed}", seeds.SUITES[suite].format(seed))
            for suite, seed in seeds.failed("always")
            if suite == "simulation"
        ),
        Step("few-seeds", '"$METERLINE-sim" run 16'),
        Step("planted-seeds", "tests/planted/run --seeds", needs=("planted-build",)),
        # Cargo lets one build run at a time, and nothing waits for these two.
        Step(
            "clippy",
            "cargo clippy --locked --workspace --all-targets --keep-going -- -D warnings",
            after=("planted-build",),
        ),
        Step("doc-tests", "cargo test --locked --workspace --doc --no-fail-fast", after=("planted-build",)),
    ],
    # From here on tests run in real time, so nothing is built beside them, and no two steps share a core.
    # These three have the tightest limits. Virtual cores share real ones, so they leave much of the machine idle.
    "deadlines": [
        Step("bench", nextest(BENCH, "--test-threads $(($(nproc) < 6 ? 2 : $(nproc) / 3))"), 12),
        *seeded("independent", 12),
        Step("attacks-listener", "tests/attacks/run listener --skip callers::", 8),
    ],
    # These mostly wait for blocks. The longest come first.
    "suites": [
        Step("interop", FRUGAL + "tests/interop/run tests/interop", 6, WITH_PACKAGES),
        Step("rust", FRUGAL + nextest(REST, "--test-threads $(($(nproc) * 3 / 2))"), 8),
        Step("scenarios", FRUGAL + "tests/scenarios/run", 10, WITH_PACKAGES),
        Step("floods-by-providers", "tests/attacks/run listener callers::established::", 4),
        Step("floods-by-others", "tests/attacks/run listener callers:: --skip callers::established::", 4),
        *seeded("promises", 6),
        Step("attacks-gateway", "tests/attacks/run gateway", 8, WITH_PACKAGES),
        Step("planted-tests", "tests/planted/run --tests", 4, ("planted-build",)),
        *seeded("storage", 4),
        Step("attacks-settlement", "tests/attacks/run settlement", 4),
        Step("size", nextest(SIZE), 4),
        Step("known", "tests/known/run", 4),
        Step("s3", "tests/s3/run", 2, ("build", "more-packages")),
        Step("unit", nextest(f"(kind(lib) | binary(rules)) - ({SIMULATED})"), 16),
        Step("smoke", nextest(f"{BENCH} & test(the_smoke_workload)"), 8),
        Step("paywall", "SHARDS=1 tests/interop/run tests/interop/test_paywall_example.py", 4, WITH_PACKAGES),
    ],
}
#: The whole check leaves these out, since they are parts of other steps.
ONLY_IN_QUICK = {"few-seeds", "unit", "smoke", "paywall"}
QUICK = {"lint", "clippy", "sdks", "docs"} | ONLY_IN_QUICK


def other_suites() -> list[Step]:
    """A step for each suite that has none above, so that no suite can be forgotten."""
    suites = {it.parent.name: f"tests/{it.parent.name}/run" for it in ROOT.glob("tests/*/run")}
    for test in *ROOT.glob("tests/attacks/*/main.rs"), *ROOT.glob("tests/attacks/*/test_*.py"):
        suites[f"attacks-{test.parent.name}"] = f"tests/attacks/run {test.parent.name}"
    listed = "".join(f"{step.command} " for steps in STAGES.values() for step in steps)
    return [Step(name, run, 4, WITH_PACKAGES) for name, run in sorted(suites.items()) if f"{run} " not in listed]


STAGES["suites"] += other_suites()
