"""The calls whose answers never came whole. This is "Unanswered calls" in docs/x402.md."""

import random
import threading

#: The most that a gateway reads from one payment.
MAX_PER_PAYMENT = 64
#: Many calls may fail before the instance that has lost power is back.
MAX_PER_ORIGIN = 16_384


class Unanswered:
    """Payments keep naming those of their origin, since we cannot know which instance each one reached."""

    def __init__(self) -> None:
        #: For each origin, the ids that a server has been told of and those that none has, oldest first.
        self._calls: dict[str, tuple[list[str], list[str]]] = {}
        self._lock = threading.Lock()

    def add(self, origin: str, call: str) -> None:
        """A full list keeps those that it has not told of. The first calls to fail in an outage are those at stake."""
        with self._lock:
            told, untold = self._calls.setdefault(origin, ([], []))
            if call in told or call in untold or len(untold) == MAX_PER_ORIGIN:
                return
            if len(told) + len(untold) == MAX_PER_ORIGIN:
                del told[0]
            untold.append(call)

    def at(self, origin: str) -> list[str]:
        """Those for one payment. Repeats are drawn at random, since turns could match a load balancer's."""
        with self._lock:
            told, untold = self._calls.get(origin, ([], []))
            first = untold[:MAX_PER_PAYMENT]
            room = MAX_PER_PAYMENT - len(first)
            start = random.randrange(len(told)) if len(told) > room else 0
            return [told[(start + step) % len(told)] for step in range(min(room, len(told)))] + first

    def note_told(self, origin: str, named: list[str]) -> None:
        with self._lock:
            told, untold = self._calls.get(origin, ([], []))
            for call in named:
                if call in untold[:MAX_PER_PAYMENT]:
                    untold.remove(call)
                    told.append(call)
