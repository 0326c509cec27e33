"""Reads ahead of a program that has fallen behind its stream, so that no need waits unseen. It does no I/O."""

import time
from collections import deque

#: A gateway waits a minute for its money.
BEHIND_S = 10.0
#: A wait for the server shows that nothing is left to catch up with, so it counts this many times.
WAIT_WEIGHT = 10
EVENTS_PER_READ = 256
MAX_BYTES = 16 << 20


class Backlog:
    def __init__(self) -> None:
        self._events: deque[bytes | Exception | None] = deque()
        self._bytes = 0
        self._may_add = 0
        self._lag_s = 0.0
        self._last_at = time.monotonic()

    def note_read(self) -> None:
        self._lag_s, self._may_add = min(BEHIND_S + 1, self._lag_s + self._lap_s()), EVENTS_PER_READ

    def wants_more(self) -> bool:
        is_behind = self._lag_s > BEHIND_S and self._may_add > 0 and self._bytes < MAX_BYTES
        return not self._events or (is_behind and isinstance(self._events[-1], bytes))

    def add(self, event: bytes | Exception | None) -> None:
        """None is the stream's end."""
        self._events.append(event)
        self._bytes += len(event) if isinstance(event, bytes) else 0
        self._lag_s, self._may_add = max(0, self._lag_s - WAIT_WEIGHT * self._lap_s()), self._may_add - 1

    def take(self) -> bytes | None:
        if isinstance(event := self._events.popleft(), Exception):
            raise event
        self._bytes -= len(event or b"")
        return event

    def _lap_s(self) -> float:
        before, self._last_at = self._last_at, time.monotonic()
        return self._last_at - before
