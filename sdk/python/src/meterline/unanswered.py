"""The calls whose answers never came whole. This is "Unanswered calls" in docs/x402.md."""

import threading

#: The most that a gateway reads from one payment.
MAX_PER_ORIGIN = 64


class Unanswered:
    """Every payment names those of its origin, since we cannot know which instance each one reached."""

    def __init__(self) -> None:
        #: For each origin, its calls' ids, oldest first, and whether a server has been told of each.
        self._calls: dict[str, dict[str, bool]] = {}
        self._lock = threading.Lock()

    def add(self, origin: str, call: str) -> None:
        """A full list keeps those that it has not told of. The first calls to fail in an outage are those at stake."""
        with self._lock:
            calls = self._calls.setdefault(origin, {})
            if len(calls) == MAX_PER_ORIGIN and calls[oldest := next(iter(calls))]:
                del calls[oldest]
            if len(calls) < MAX_PER_ORIGIN:
                calls.setdefault(call, False)

    def at(self, origin: str) -> list[str]:
        with self._lock:
            return list(self._calls.get(origin, ()))

    def note_told(self, origin: str, told: list[str]) -> None:
        with self._lock:
            calls = self._calls.get(origin, {})
            calls.update((call, True) for call in told if call in calls)
