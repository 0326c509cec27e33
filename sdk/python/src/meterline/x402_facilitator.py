"""Wrappers for the official facilitator clients, which cancel a settlement whose `success` may have been lost.

The facilitator charges before it answers. Only the service knows that no answer came, and so that no work followed.
This is "Cancelling a settlement" in docs/x402.md.
"""

import asyncio
import re
import secrets
import threading
import time
from collections import deque
from contextlib import suppress

from x402.schemas import PaymentPayload, PaymentRequirements, SettleResponse, SupportedResponse, VerifyResponse
from x402.server import FacilitatorClient, FacilitatorClientSync

from .messages import NETWORK_PREFIX, Json, fields
from .pair import MAX_LISTED

#: The wrappers add this to each supported kind, so that `ServerScheme` knows that one is in use.
CANCELS = "cancelsLostSettlements"
#: Once this many cancellations wait, each settlement must first send one of them. So none is ever dropped.
MAX_WAITING = 1024
RETRY_S = 0.5
#: These refuse every copy of a request. After any other refusal, a copy that a proxy made may yet be charged.
_FINAL = re.compile("invalid_.*|meterline_(no_binding|bad_binding|bad_signature|wrong_origin|inquiry|cancelled)")
#: The facilitator's store is down.
_BUSY = "meterline_busy"
_FIELDS = {
    "voucher": ("account", "provider", "total", "signature"),
    "order": ("key", "origin", "call", "seq", "limit", "unanswered", "signature"),
}

_Request = tuple[PaymentPayload, PaymentRequirements]


def _is_ours(network: str) -> bool:
    return network.startswith(NETWORK_PREFIX)


def _with_extra(requirements: PaymentRequirements, **extra: object) -> PaymentRequirements:
    return requirements.model_copy(update={"extra": {**requirements.extra, **extra}})


def _is_final(answer: SettleResponse, keyed: PaymentRequirements) -> bool:
    reason = answer.error_reason or ""
    return reason != _BUSY if keyed.extra.get("cancel") else answer.success or bool(_FINAL.fullmatch(reason))


def _busy(requirements: PaymentRequirements) -> SettleResponse:
    return SettleResponse(success=False, error_reason=_BUSY, transaction="", network=requirements.network)


def _cancellation(payload: PaymentPayload, keyed: PaymentRequirements) -> _Request:
    """It has only the plain fields of the payer's, who could otherwise make a cancellation fail for ever."""
    plain: Json = {
        part: {name: value for name in names if _is_plain(value := fields(payload.payload.get(part)).get(name))}
        for part, names in _FIELDS.items()
    }
    cancellation = _with_extra(keyed, cancel=True)
    return PaymentPayload(accepted=cancellation, payload=plain), cancellation


def _is_plain(value: object) -> bool:
    if isinstance(value, list):
        return len(value) <= MAX_LISTED and all(isinstance(it, str) and _is_plain(it) for it in value)
    if isinstance(value, int):
        return 0 <= value < 2**32
    return isinstance(value, str) and bool(re.fullmatch("[ -~]{0,300}", value))


def _marked(supported: SupportedResponse) -> SupportedResponse:
    kinds = [
        kind.model_copy(update={"extra": {**(kind.extra or {}), CANCELS: True}}) if _is_ours(kind.network) else kind
        for kind in supported.kinds
    ]
    return supported.model_copy(update={"kinds": kinds})


class _Cancellations:
    """Those that the facilitator has not answered yet, oldest first. One sender at a time works through them."""

    def __init__(self) -> None:
        self._waiting: deque[_Request] = deque()
        self._lock = threading.Lock()

    def note(self, payload: PaymentPayload, keyed: PaymentRequirements, answer: SettleResponse | None) -> bool:
        """Takes in how a settlement ended. Returns whether the caller must start a sender."""
        with self._lock:
            if answer and _is_final(answer, keyed):
                return False
            self._waiting.append(_cancellation(payload, keyed))
            return len(self._waiting) == 1

    def oldest(self) -> _Request:
        return self._waiting[0]

    def take_excess(self) -> _Request | None:
        """The newest, if too many wait. Note how it ends, as for a settlement."""
        with self._lock:
            return self._waiting.pop() if len(self._waiting) >= MAX_WAITING else None

    def finish_oldest(self) -> bool:
        """Returns whether the sender must go on."""
        with self._lock:
            self._waiting.popleft()
            return bool(self._waiting)


class Facilitator:
    """`x402ResourceServer(Facilitator(HTTPFacilitatorClient(...)))`"""

    def __init__(self, client: FacilitatorClient) -> None:
        self._client = client
        self._cancellations = _Cancellations()
        self._sender: asyncio.Task[None] | None = None

    def get_supported(self) -> SupportedResponse:
        return _marked(self._client.get_supported())

    async def verify(self, payload: PaymentPayload, requirements: PaymentRequirements) -> VerifyResponse:
        return await self._client.verify(payload, requirements)

    async def settle(self, payload: PaymentPayload, requirements: PaymentRequirements) -> SettleResponse:
        if not _is_ours(requirements.network):
            return await self._client.settle(payload, requirements)
        if (excess := self._cancellations.take_excess()) and not _is_final(await self._send(*excess), excess[1]):
            return _busy(requirements)
        return await self._send(payload, _with_extra(requirements, settlementKey=secrets.token_hex(16)))

    async def _send(self, payload: PaymentPayload, keyed: PaymentRequirements) -> SettleResponse:
        answer = None
        try:
            answer = await self._client.settle(payload, keyed)
            return answer
        finally:
            if self._cancellations.note(payload, keyed, answer):
                self._sender = asyncio.create_task(self._cancel_all())

    async def _cancel_all(self) -> None:
        while True:
            oldest, answer = self._cancellations.oldest(), None
            with suppress(Exception):
                answer = await self._client.settle(*oldest)
            if not answer or not _is_final(answer, oldest[1]):
                await asyncio.sleep(RETRY_S)
            elif not self._cancellations.finish_oldest():
                return


class FacilitatorSync:
    """`x402ResourceServerSync(FacilitatorSync(HTTPFacilitatorClientSync(...)))`"""

    def __init__(self, client: FacilitatorClientSync) -> None:
        self._client = client
        self._cancellations = _Cancellations()

    def get_supported(self) -> SupportedResponse:
        return _marked(self._client.get_supported())

    def verify(self, payload: PaymentPayload, requirements: PaymentRequirements) -> VerifyResponse:
        return self._client.verify(payload, requirements)

    def settle(self, payload: PaymentPayload, requirements: PaymentRequirements) -> SettleResponse:
        if not _is_ours(requirements.network):
            return self._client.settle(payload, requirements)
        if (excess := self._cancellations.take_excess()) and not _is_final(self._send(*excess), excess[1]):
            return _busy(requirements)
        return self._send(payload, _with_extra(requirements, settlementKey=secrets.token_hex(16)))

    def _send(self, payload: PaymentPayload, keyed: PaymentRequirements) -> SettleResponse:
        answer = None
        try:
            answer = self._client.settle(payload, keyed)
            return answer
        finally:
            if self._cancellations.note(payload, keyed, answer):
                threading.Thread(target=self._cancel_all, daemon=True).start()

    def _cancel_all(self) -> None:
        while True:
            oldest, answer = self._cancellations.oldest(), None
            with suppress(Exception):
                answer = self._client.settle(*oldest)
            if not answer or not _is_final(answer, oldest[1]):
                time.sleep(RETRY_S)
            elif not self._cancellations.finish_oldest():
                return
