"""Waiting for a condition."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

T = TypeVar("T")
#: Only a hang takes this long.
PATIENCE_S = 120


class SetupError(Exception):
    """A test did not get as far as its promise. This fails even a scenario that is expected to fail."""


def require(condition: object, what: object = "") -> None:
    if not condition:
        raise SetupError(what)


def within(seconds: float, condition: Callable[[], T], every_s: float = 0.3) -> T:
    """The first true value of the condition, or its last value when the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(every_s)
    return found


def until(condition: Callable[[], T], what: object, seconds: float = PATIENCE_S) -> T:
    found = within(seconds, condition, 0.05)
    assert found, f"gave up waiting for {what}"
    return found


async def comes_true(condition: Callable[[], Awaitable[object]], seconds: float) -> bool:
    """As `within`, for a suite that runs on asyncio."""
    deadline = time.monotonic() + seconds
    while not await condition():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.25)
    return True
