"""Gives a call the same id in every run of its program, so that a wallet needs no memory to retry it."""

import hashlib
import re
from dataclasses import dataclass
from typing import Self

from .voucher import unix_ms

_UUID_7 = re.compile("([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")
#: A key may come from a clock that is this far ahead. No server still knows a call whose key is a day old.
_AHEAD_MS, _OLDEST_MS = 60_000, 86_400_000
_SEQS_PER_MS = 16


@dataclass(frozen=True)
class CallName:
    unix_ms: int
    digest: str

    @classmethod
    def parse(cls, idempotency_key: str, method: str, url: str, body: bytes) -> Self | None:
        """An id begins with its time, so only a key that has one will do."""
        if not (key := _UUID_7.fullmatch(idempotency_key.strip('"').lower())):
            return None
        made_ms = int(key[1] + key[2], 16)
        digest = hashlib.sha256(f"{key[0]} {method} {url}\n".encode() + body).hexdigest()
        return cls(made_ms, digest) if -_AHEAD_MS < unix_ms() - made_ms < _OLDEST_MS else None

    def id(self, failures: int) -> str:
        """A call that has failed for good must not keep the same request from being made again."""
        return f"{self.unix_ms:012x}{hashlib.sha256(f'{self.digest} {failures}'.encode()).hexdigest():.20}"

    def seq(self) -> int:
        """It is above any that an earlier try has used."""
        return max(0, unix_ms() - self.unix_ms + _AHEAD_MS) * _SEQS_PER_MS
