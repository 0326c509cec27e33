"""Reads a paid event stream: takes the gate's own events out, and checks what they ask for.

This is "Streams" in docs/x402.md. It does no I/O.
"""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass

from .messages import PaymentError, Terms, fields, items, parse_json, whole
from .purchase import Purchase
from .wallet import Wallet

MAX_EVENT_BYTES = 16 << 20
#: How many units we will have paid for and not yet received.
UNITS_AHEAD = 2
_END_OF_EVENT = re.compile(rb"\r?\n\r?\n")


@dataclass(frozen=True)
class Need:
    """The gate's request for more money, to be paid or declined at `path`."""

    path: str
    amount: int


class Meter:
    """The account of one stream, whose first unit is paid for."""

    def __init__(self, wallet: Wallet, origin: str, terms: Terms) -> None:
        self.origin = origin
        #: Why we stopped paying. The reader gets this in place of the gate's bare `payment_declined`.
        self.failure: PaymentError | None = None
        self._wallet = wallet
        self._terms = terms
        self._paid = terms.price
        self._tokens = 0
        self._unfinished = b""

    def feed(self, chunk: bytes) -> Iterator[bytes | Need]:
        """The events that `chunk` completes: bytes for the reader, and needs for the transport."""
        buffer, start = self._unfinished + chunk, 0
        for end in _END_OF_EVENT.finditer(buffer, max(0, len(self._unfinished) - 3)):
            yield from self._read(buffer[start : end.end()])
            start = end.end()
        self._unfinished = buffer[start:]
        if len(self._unfinished) > MAX_EVENT_BYTES:
            raise PaymentError("bad_stream", f"an event is longer than {MAX_EVENT_BYTES} bytes")

    def rest(self) -> bytes:
        return self._unfinished

    def purchase(self, need: Need) -> Purchase:
        """Raises unless the tokens received so far justify the need."""
        price, unit = self._terms.price, self._terms.tokens_per_unit or 1
        ahead = self._paid + need.amount - self._tokens * price // unit
        if need.amount > price or ahead > UNITS_AHEAD * price:
            message = f"the provider asks {need.amount} more, with {self._paid} paid for {self._tokens} tokens"
            raise PaymentError("overcharged", message)
        self._paid += need.amount
        return Purchase(self._wallet, self.origin, self._terms, need.amount)

    def _read(self, event: bytes) -> Iterator[bytes | Need]:
        lines = [line.partition(b":") for line in event.splitlines()]
        name = b"".join(value.strip() for key, _, value in lines if key == b"event")
        data = parse_json(b"\n".join(value for key, _, value in lines if key == b"data"))
        if name == b"payment-need-voucher":
            path, amount = str(data.get("url")), whole(data.get("amount"))
            if not amount or not re.fullmatch("/[!-~]*", path):
                raise PaymentError("bad_stream", "a payment-need-voucher event lacks its path or its amount")
            yield Need(path, amount)
        elif name == b"payment-receipt":
            self._wallet.note_credit(self._terms, self.origin, whole(data.get("credit")) or 0)
        elif self.failure and fields(data.get("error")).get("type") == "payment_error":
            yield f"data: {json.dumps(self.failure.to_json())}\n\n".encode()
        else:
            # Never fewer than the gate counts. To be exact would gain nothing: a cheat can send empty words.
            self._tokens += max(1, len(items(data.get("choices"))))
            yield event
