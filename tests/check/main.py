"""Runs everything that a change must pass: format, lints, and all tests.

  ./check              all of it
  ./check quick        the lints and the fast tests, for everyday work
  ./check STEP...      these steps or stages, after the build and the installs that they need

A step that fails does not stop the others, and the last lines repeat every failure.
If CI is set, a step also fails if this machine cannot run a part of it.
Each step's whole output is in target/check/STEP.log.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import report
import tools
from schedule import Schedule, Step, with_needs
from steps import ENVIRONMENT, ONLY_IN_QUICK, QUICK, ROOT, STAGES, TARGET

LOGS = TARGET / "check"
#: With fewer cores than this, steps take turns, each on the whole machine.
CORES_TO_SHARE = 16


class Job(NamedTuple):
    step: Step
    process: subprocess.Popen[bytes]
    began: float


def read_log(name: str) -> str:
    return (LOGS / f"{name}.log").read_text(errors="replace")


def has_time_for(cores: int) -> bool:
    """A container may see more cores than it has time for. Then none is a step's own."""
    limit = Path("/sys/fs/cgroup/cpu.max")
    quota, period = limit.read_text().split() if limit.exists() else ("max", "")
    return quota == "max" or int(quota) // int(period) >= cores


def machine_time() -> tuple[float, float]:
    """For how many seconds the machine's cores have worked, and for how many its host has kept them waiting."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = os.sysconf("SC_CLK_TCK")
    return (user + nice + system + irq + softirq) / ticks, steal / ticks


def launch(step: Step, cores: list[int]) -> Job:
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), "bash", "-euc", step.command]
    with (LOGS / f"{step.name}.log").open("w") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
    return Job(step, process, time.monotonic())


def run_stage(schedule: Schedule) -> None:
    jobs: dict[int, Job] = {}
    try:
        while True:
            for step, cores in schedule.start():
                job = launch(step, cores)
                jobs[job.process.pid] = job
            if not jobs:
                return
            pid, status, usage = os.wait3(0)
            if pid not in jobs:  # The shell that ran this left it a child, such as a `tee`.
                continue
            step, process, began = jobs.pop(pid)
            process.returncode = os.waitstatus_to_exitcode(status)
            has_passed = status == 0 and not (os.environ.get("CI") and report.left_out(read_log(step.name)))
            schedule.end(step, has_passed)
            spent = f"{time.monotonic() - began:5.0f} s, {usage.ru_utime + usage.ru_stime:5.0f} s of CPU"
            print(f"{'ok' if has_passed else 'FAILED':6} {step.name:22} {spent}")
            for line in report.totals(read_log(step.name)):
                print(line)
    finally:
        for pid in jobs:
            with suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGTERM)


def run(names: set[str]) -> dict[str, bool]:
    cores = sorted(os.sched_getaffinity(0))
    in_turn = len(cores) < CORES_TO_SHARE or not has_time_for(len(cores))
    passed: dict[str, bool] = {}
    for stage, steps in STAGES.items():
        if not (steps := [it for it in steps if it.name in names]):
            continue
        print(f"== {stage}: {' '.join(it.name for it in steps)}")
        began, before = time.monotonic(), machine_time()
        run_stage(Schedule(steps, cores, in_turn, passed))
        seconds = time.monotonic() - began
        busy, stolen = ((now - then) / seconds for now, then in zip(machine_time(), before, strict=True))
        print(f"== {stage} took {seconds:.0f} s, with {busy:.1f} cores busy and {stolen:.1f} stolen")
        tests = [test for it in steps if has_run(it.name) for test in report.times(read_log(it.name))]
        for seconds, test in sorted(tests, reverse=True)[:8]:
            print(f"{seconds:8.0f} s  {test[:160]}")
    return passed


def has_run(name: str) -> bool:
    return (LOGS / f"{name}.log").exists()


def choose(words: list[str]) -> set[str]:
    steps = [step for steps in STAGES.values() for step in steps]
    groups = {it.name: {it.name} for it in steps} | {"quick": QUICK}
    groups |= {stage: {it.name for it in steps} - ONLY_IN_QUICK for stage, steps in STAGES.items()}
    if unknown := [it for it in words if it not in groups]:
        sys.exit(f"There is no step called {unknown[0]}. `./check --list` prints them.")
    return with_needs(steps, {name for word in words or STAGES for name in groups[word]})


def main() -> None:
    parser = argparse.ArgumentParser("./check", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("steps", nargs="*", metavar="STEP")
    parser.add_argument("--list", action="store_true", help="only print the steps and their commands")
    parser.add_argument("--install", action="store_true", help="only install the programs that this machine lacks")
    options = parser.parse_args()
    os.chdir(ROOT)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if options.install:
        return tools.install()
    if options.list:
        for stage, steps in STAGES.items():
            print(stage, *(f"  {it.name:22} {it.command}" for it in steps), sep="\n")
        return

    names = choose(options.steps)
    tools.require(tools.BASIC if options.steps else tools.BASIC + tools.PEERS)
    if not options.steps:
        tools.require_descriptors(20_000)
    os.environ.update(ENVIRONMENT, CARGO_TERM_COLOR="never", BINARIES=str(LOGS / "binaries.json"))
    LOGS.mkdir(parents=True, exist_ok=True)
    for name in names:
        (LOGS / f"{name}.log").unlink(missing_ok=True)
    # Each step has a process group of its own, which hears none of these.
    for ending in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        if ending != signal.SIGHUP or signal.getsignal(ending) != signal.SIG_IGN:
            signal.signal(ending, lambda number, _: sys.exit(128 + number))

    began = time.monotonic()
    passed = run(names)
    failed = [name for name, has_passed in passed.items() if not has_passed]
    print(f"== {time.monotonic() - began:.0f} s in all")
    if left_out := [name for name in failed if not has_run(name)]:
        print("NOT RUN, since a step that they need failed:", *left_out)
    for name in filter(has_run, passed):
        for line in report.left_out(read_log(name)):
            print(line)
    for name in filter(has_run, failed):
        print(f"FAILED: {name}, see {LOGS / name}.log", *report.reasons(read_log(name)), sep="\n    ")
    print(f"steps: {len(passed) - len(failed)} passed, {len(failed)} failed")
    sys.exit(not all(passed.get(name) for name in names))


if __name__ == "__main__":
    main()
