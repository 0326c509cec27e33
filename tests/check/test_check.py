import os
import random

import pytest

import main
import report
import seeds
from schedule import Schedule, Step
from steps import ONLY_IN_QUICK, STAGES

STEPS = [step for steps in STAGES.values() for step in steps]


@pytest.mark.parametrize("count", [1, 2, 15, 16, 17, 32, 96])
def test_every_step_runs_once_after_its_needs_and_on_cores_of_its_own(count):
    cores, in_turn = list(range(1, 2 * count, 2)), count < main.CORES_TO_SHARE
    for seed in range(20):
        rng, passed, started = random.Random(seed), {}, []
        for steps in STAGES.values():
            schedule, running = Schedule(steps, cores, in_turn, passed), {}
            while True:
                for step, given in schedule.start():
                    assert all(passed[name] for name in step.needs + step.after)
                    assert set(given) <= set(cores) and len(given) >= min(step.cores or count, count)
                    assert not (step.cores or in_turn) or not any(set(given) & it for it in running.values())
                    running[step] = set(given)
                    started.append(step.name)
                if not running:
                    break
                step = rng.choice(list(running))
                del running[step]
                schedule.end(step, True)
        assert sorted(started) == sorted({it.name for it in STEPS})


def test_a_step_brings_only_what_it_needs():
    assert main.choose(["planted-tests"]) == {"build", "planted-build", "planted-tests"}
    assert main.choose([]) == {it.name for it in STEPS} - ONLY_IN_QUICK
    with pytest.raises(SystemExit, match="no step called nothing"):
        main.choose(["lint", "nothing"])


def test_a_failure_stops_only_the_steps_that_need_it(tmp_path, monkeypatch):
    monkeypatch.setattr(main, "LOGS", tmp_path)
    steps = [
        Step("fails", "echo BROKEN promise >&2; false; true", needs=()),
        Step("killed", "kill -9 $$", needs=()),
        Step("child", "true", needs=("fails",)),
        Step("grandchild", "true", needs=("child",)),
        Step("passes", "true", needs=()),
    ]
    schedule = Schedule(steps, sorted(os.sched_getaffinity(0)), False, {})
    main.run_stage(schedule)
    assert schedule.passed == {it.name: it.name == "passes" for it in steps}
    assert report.reasons(main.read_log("fails")) == ["BROKEN promise"]
    assert not main.has_run("child")


@pytest.mark.parametrize("ci", ["", "true"])
@pytest.mark.parametrize("line", ["NOT RUN: a tool is missing", "SKIPPED [2] a.py:3: it may not mount"])
def test_a_step_that_leaves_something_out_fails_in_ci(tmp_path, monkeypatch, ci, line):
    monkeypatch.setattr(main, "LOGS", tmp_path)
    monkeypatch.setenv("CI", ci)
    schedule = Schedule([Step("partial", f"echo '{line}'", needs=())], sorted(os.sched_getaffinity(0)), False, {})
    main.run_stage(schedule)
    assert schedule.passed == {"partial": not ci}


def test_times_are_read_from_both_runners():
    log = "        PASS [  12.500s] ( 3/20) meterline::e2e pays\n2.25s call     tests/a.py::test_b\n"
    assert report.times(log) == {(12.5, "meterline::e2e pays"), (2.25, "tests/a.py::test_b")}


@pytest.mark.parametrize(
    ("file", "counts"),
    [
        ("crates/a/src/lib.rs", True),
        ("tests/a/run", True),
        ("Cargo.lock", True),
        ("crates/a/README.md", False),
        ("journal/a.patch", False),
        ("tests/a/.venv/a.py", False),
        ("sdk/a/dist/a.js", False),
    ],
)
def test_a_fresh_seed_follows_the_source_and_the_tests_alone(tmp_path, file, counts):
    for checkout in "first", "second":
        (tmp_path / checkout / file).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / checkout / "Cargo.lock").touch()
        (tmp_path / checkout / file).write_text(checkout)
    assert (seeds.fresh("promises", tmp_path / "first") != seeds.fresh("promises", tmp_path / "second")) == counts


def test_every_seed_that_is_always_played_has_a_step():
    commands = {it.command for it in STEPS}
    assert {seeds.SUITES[suite].format(seed) for suite, seed in seeds.failed("always")} <= commands
