"""Run beside `meterline bench`. For each run it prints what each tier's threads did, in the last SECONDS of the load.

Usage: where-time-goes.py SECONDS
"""

import re
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

TIERS = {"hub", "relay", "validator", "ledger", "bench-part"}
BUCKET = re.compile(r'hub_wait_seconds_bucket{le="(.*)"} (\d+)')


def processes() -> dict[Path, list[str]]:
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            if "meterline" in words[0] and words[1] in TIERS:
                found[process] = words
    return found


def threads() -> dict[Path, tuple[str, str, list[float]]]:
    """Each thread's tier and name, and its seconds on a core, in the kernel, and in a core's queue."""
    found = {}
    for process, words in processes().items():
        for thread in process.glob("task/*"):
            with suppress(OSError):
                ran, queued, _ = map(int, (thread / "schedstat").read_text().split())
                kernel = int((thread / "stat").read_text().rsplit(") ", 1)[1].split()[12])
                found[thread] = words[1], (thread / "comm").read_text().strip(), [ran / 1e9, kernel / 100, queued / 1e9]
    return found


def hub_waits() -> Counter[float]:
    buckets: Counter[float] = Counter()
    for words in processes().values():
        if words[1] == "hub":
            text = urllib.request.urlopen(f"http://{words[words.index('--http') + 1]}/metrics").read().decode()
            buckets.update({float(le): int(n) for le, n in BUCKET.findall(text)})
    return buckets


class Second(NamedTuple):
    at: float
    threads: dict[Path, tuple[str, str, list[float]]]
    waits: Counter[float]
    #: The share of a second that the hub's logs then waited for the disk.
    on_disk: float


def watch() -> Second:
    at, found, waits = time.monotonic(), threads(), hub_waits()
    writers = [it for it, (tier, name, _) in found.items() if (tier, name) == ("hub", "log-writer")]
    on_disk = []
    for _ in range(100):
        on_disk += [(it / "stat").read_text().rsplit(") ", 1)[1][0] == "D" for it in writers]
        time.sleep(0.01)
    return Second(at, found, waits, sum(on_disk) / len(on_disk))


def describe(seconds: list[Second]) -> None:
    first, last = seconds[0], seconds[-1]
    tiers = defaultdict(list)
    for thread, (tier, name, now) in last.threads.items():
        if thread in first.threads:
            spent = zip(now, first.threads[thread][2], strict=True)
            tiers[tier].append((name, *((a - b) / (last.at - first.at) for a, b in spent)))
    for tier, rows in sorted(tiers.items()):
        ran, kernel, queued = (sum(row[it] for row in rows) for it in (1, 2, 3))
        fullest = Counter(dict(sorted(row[:2] for row in rows))).most_common(3 if tier == "hub" else 1)
        print(f" {tier[:3]} {ran:.1f} kernel {kernel:.1f} queued {queued:.1f};", *(f"{a} {b:.2f}" for a, b in fullest))
    waits = last.waits - first.waits
    within = [min(le for le, n in waits.items() if n >= share * waits[float("inf")]) for share in (0.5, 0.9, 0.99)]
    on_disk = sum(it.on_disk for it in seconds) / len(seconds)
    print(f" on disk {on_disk:.2f}; in hub p50/90/99 <", *(f"{it * 1e3:g}" for it in within), flush=True)


while True:
    run: list[Second] = []
    while any(words[1] == "bench-part" for words in processes().values()):
        with suppress(OSError, ZeroDivisionError):
            run.append(watch())
    if run := [it for it in run[:-2] if it.at > run[-3].at - float(sys.argv[1])]:
        describe(run)
    time.sleep(1)
