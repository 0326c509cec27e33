"""Reads a model's event stream: takes the gateway's notes out, and makes sure that an early end is an error.

This is "Streams" in docs/x402.md. It does no I/O.
"""

import json
import re
from collections.abc import Iterator

from .call import Call
from .messages import Json, Need, PaymentError, fields, parse_json, text

MAX_EVENT_BYTES = 16 << 20
#: The `type` of the event that completes a stream. Chat streams end with `[DONE]` instead.
LAST_EVENTS = ("message_stop", "response.completed", "response.incomplete")

_NOTE = b": meterline "
_END_OF_EVENT = re.compile(rb"(?:\r\n|\n|\r(?!\n)){2}")
#: Most events are output, and pass without being parsed. Only one that matches this can end a stream.
_MAY_END_STREAM = re.compile(rb'\[DONE\]|"(?:error|message_stop|response\.completed|response\.incomplete)"')


class StreamReader:
    """Give it each chunk, and call `finish` at the end. Either raises if the stream has failed."""

    def __init__(self, call: Call) -> None:
        self._call = call
        self._is_billed = False
        self._is_complete = False
        self._unfinished = bytearray()

    def feed(self, chunk: bytes) -> Iterator[bytes | Need]:
        """The events that `chunk` completes: bytes for the caller, and needs for the transport to pay."""
        search_from = max(0, len(self._unfinished) - 3)
        self._unfinished += chunk
        while end := _END_OF_EVENT.search(self._unfinished, search_from):
            event = bytes(self._unfinished[: end.end()])
            del self._unfinished[: end.end()]
            search_from = 0
            yield from self._read(event)
        if len(self._unfinished) > MAX_EVENT_BYTES:
            raise PaymentError("bad_response", f"an event is longer than {MAX_EVENT_BYTES} bytes")

    def finish(self, cause: str = "the connection was closed") -> None:
        if not self._is_complete:
            self._call.note_unanswered()
            raise self._call.declined or PaymentError("stream_broken", f"the stream ended early: {cause}")

    def _read(self, event: bytes) -> Iterator[bytes | Need]:
        # A CRLF that was split between two chunks leaves its LF at the start of the next event.
        if event.startswith(b"\n"):
            yield b"\n"
            event = event[1:]
        if event.startswith(_NOTE):
            yield from self._read_note(parse_json(event.removeprefix(_NOTE)))
            return
        if _MAY_END_STREAM.search(event):
            self._check_ending(event)
        yield event

    def _read_note(self, note: Json) -> Iterator[Need]:
        if "need" in note and not self._is_billed:
            self._call.note_need()
            yield Need.parse(fields(note["need"]), self._call.path)
        elif "bill" in note:
            self._call.check_bill(fields(note["bill"]))
            self._is_billed = True
        elif "stopped" in note:
            raise self._failure(fields(note["stopped"]))

    def _check_ending(self, event: bytes) -> None:
        data = b"\n".join(line.removeprefix(b"data:") for line in event.splitlines() if line.startswith(b"data:"))
        body = parse_json(data)
        if body.get("type") == "error":
            raise self._failure(fields(body.get("error")) or body)
        if data.strip() == b"[DONE]" or body.get("type") in LAST_EVENTS:
            # Clients stop reading at the last event, so a missing bill must be reported in its place.
            if not self._is_billed:
                self._call.check_bill({})
            self._is_complete = True

    def _failure(self, error: Json) -> PaymentError:
        code = text(error.get("code")) or "upstream_failed"
        if self._call.declined and code in ("payment_declined", "payment_timeout"):
            return self._call.declined
        return PaymentError(code, text(error.get("message")) or "no reason given")


def error_event(error: PaymentError) -> bytes:
    """The event that precedes a failed read. It has the fields that each format's clients look for."""
    details = {"code": error.code, "message": error.message, "param": None}
    data = {"type": "error", "sequence_number": 0, **details, "error": {"type": "payment_error", **details}}
    return f"event: error\ndata: {json.dumps(data)}\n\n".encode()
