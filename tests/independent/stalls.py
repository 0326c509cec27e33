"""Probes that note in the record when the recorder, the disk or the host stalls. PROMISES.md says what that excuses."""

import asyncio
import contextlib
import operator
import os
import time
from pathlib import Path

STALL_S = 0.25  # half the silence after which a follower stands for election
TICK_S = 0.05

stalled_s = 0  # the sum of the recorder's own stalls


def watch_self(record):
    """A callback and not a task, so that it runs before any timer that fell due during the same stall."""
    loop = asyncio.get_running_loop()

    def tick(due):
        global stalled_s
        if (seconds := round(loop.time() - due, 2)) > TICK_S:
            record.write("late", seconds=seconds)
            stalled_s += seconds if seconds >= STALL_S else 0
        loop.call_at(due := loop.time() + TICK_S, tick, due)

    tick(loop.time())


@contextlib.asynccontextmanager
async def patience(seconds):
    """A timeout that does not count the recorder's stalls.

    Otherwise one stall would end every connection, and the handshakes of the new ones would cause the next stall.
    """
    loop = asyncio.get_running_loop()

    def expire(counted_s):
        nonlocal timer
        if stalled_s > counted_s:
            timer = loop.call_later(stalled_s - counted_s, expire, stalled_s)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(seconds, expire, stalled_s)
        try:
            yield
        finally:
            timer.cancel()


def time_a_sync(path):
    began = time.monotonic()
    with open(path, "ab", buffering=0) as file:
        file.write(b".")
        os.fdatasync(file.fileno())
    return time.monotonic() - began


async def watch_disk(record, folder):
    """All replicas share one disk, so if it stalls they all do."""
    while True:
        if (seconds := await asyncio.to_thread(time_a_sync, folder / "probe")) > 0.1:
            record.write("slow sync", seconds=round(seconds, 2))
        await asyncio.sleep(0.25)


def stolen_s():
    """How long a virtual machine's host has kept each of our cores waiting, in all."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return [int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0] in ours]


async def watch_host(record):
    """Notes each second in which the host took a quarter of some core, and so may have stalled a node."""
    before = stolen_s()
    while True:
        await asyncio.sleep(1)
        now = stolen_s()
        if (seconds := max(map(operator.sub, now, before), default=0)) >= STALL_S:
            record.write("stolen", seconds=round(seconds, 2))
        before = now
