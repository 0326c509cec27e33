"""Picks what is worth printing out of a step's log."""

import re

#: A test's time and name, as nextest and as `pytest --durations` print them.
TIMED = re.compile(r"^ +(?:PASS|FAIL|LEAK) \[ *([\d.]+)s\] (?:\(.*?\) )?(.+)|^([\d.]+)s call +(.+)", re.M)
TOTAL = re.compile(r"^ +Summary \[.*|^\d+ (?:passed|failed).* in [\d.]+s.*", re.M)
FAILURE = re.compile(r"^ +(FAIL|TIMEOUT|SIG[A-Z]+) \[|^(FAILED|ERROR) |NOT CAUGHT")
CAUSE = re.compile(r"panicked at|^BROKEN|^E  |^error(\[\w+\])?: ")


def times(log: str) -> set[tuple[float, str]]:
    return {(float(it[1] or it[3]), it[2] or it[4]) for it in TIMED.finditer(log)}


def totals(log: str) -> list[str]:
    return TOTAL.findall(log)


def left_out(log: str) -> list[str]:
    """What a step says that it could not run on this machine."""
    return [it for it in log.splitlines() if it.startswith(("NOT RUN: ", "SKIPPED ["))]


def reasons(log: str) -> list[str]:
    """Which tests of a failed step failed, and the lines that are likeliest to say why."""
    lines = log.splitlines()
    failures = list(dict.fromkeys(it.strip() for it in lines if FAILURE.search(it)))
    causes = [line for at, it in enumerate(lines) if CAUSE.search(it) for line in lines[at : at + 3]]
    return [it[:400] for it in failures[:10] + (list(dict.fromkeys(causes))[:9] or lines[-9:])]
