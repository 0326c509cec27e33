"""Gives a call the same id in every run of its program, so that a wallet needs no memory to retry it."""

import hashlib
import re
from dataclasses import dataclass, replace
from typing import Self

from .voucher import unix_ms

_UUID_7 = re.compile("([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")
_FORM = re.compile(rb"(--[ -~]{1,70})\r\n")
#: A server starts an id that is this far ahead of its clock.
_AHEAD_MS = 60_000
#: Any id up to the present may have expired. So a name has one for each span by which an id may be ahead.
_SPAN_MS = _AHEAD_MS
#: A key with no time passes all the expired ids at each try, so it has fewer. A server takes at least two of them.
_TIMELESS_SPAN_MS = 300_000
#: No server is taken to have the answer to an id that is this old.
_OLDEST_MS = 2_400_000
_SEQS_PER_MS = 16


@dataclass(frozen=True)
class CallName:
    """One of a name's ids. Every wallet tries them in the same order, so it meets a used one before it starts one."""

    unix_ms: int
    digest: str
    span_ms: int
    failures: int = 0

    @classmethod
    def parse(cls, idempotency_key: str, method: str, url: str, body: bytes) -> Self | None:
        """An id begins with its time. A key that has none counts as made in 1970."""
        if not (key := idempotency_key.strip().strip('"')):
            return None
        made_ms, span_ms = 0, _TIMELESS_SPAN_MS
        if timed := _UUID_7.fullmatch(key.lower()):
            key, made_ms, span_ms = timed[0], int(timed[1] + timed[2], 16), _SPAN_MS
        digest = hashlib.sha256(f"{key} {method} {url}\n".encode() + _without_boundary(body)).hexdigest()
        spans = max(0, unix_ms() - made_ms - _OLDEST_MS) // span_ms
        return cls(made_ms + spans * span_ms, digest, span_ms)

    def id(self) -> str:
        return f"{self.unix_ms:012x}{hashlib.sha256(f'{self.digest} {self.failures}'.encode()).hexdigest():.20}"

    def previous_id(self) -> str | None:
        """A server keeps the record of this failure if an order lists it, so that a later run can pass it."""
        return replace(self, failures=self.failures - 1).id() if self.failures else None

    def after_failure(self) -> Self:
        return replace(self, failures=self.failures + 1)

    def after_expiry(self, now_ms: int) -> Self | None:
        later = replace(self, unix_ms=self.unix_ms + self.span_ms, failures=0)
        return later if later.unix_ms <= max(unix_ms() + _AHEAD_MS, min(now_ms, unix_ms() + _OLDEST_MS)) else None

    def seq(self) -> int:
        """It is above any that another try has used so far with this id."""
        return min(max(0, unix_ms() - self.unix_ms + _OLDEST_MS) * _SEQS_PER_MS, 2**31)


def _without_boundary(body: bytes) -> bytes:
    """An HTTP client draws a new boundary each time that it sends a form."""
    start = _FORM.match(body)
    return body.replace(start[1], b"--") if start and start[1] + b"--" in body else body
