"""Wrappers for the official facilitator clients, which tell the facilitator what became of each settlement.

The facilitator charges before it answers. Only the service knows whether that answer came, and how the work went.
This is "Confirming and cancelling" in docs/x402.md.
"""

import asyncio
import inspect
import re
import secrets
import threading
import time
import traceback
import weakref
from collections import deque
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import suppress
from typing import Any, TypeVar

from x402.schemas import PaymentPayload, PaymentRequirements, SettleResponse, SupportedResponse, VerifyResponse
from x402.server import FacilitatorClient, FacilitatorClientSync

from .messages import NETWORK_PREFIX, Json, fields
from .pair import MAX_LISTED

#: The wrappers add this to each supported kind, so that `ServerScheme` knows that one is in use.
CANCELS = "cancelsLostSettlements"
#: Once this many reports wait, each settlement must first send one of them. So none is ever dropped.
MAX_WAITING = 1024
RETRY_S = 0.5
#: How long an answer waits for its confirmation. It is then withheld, and its charge is cancelled.
CONFIRM_WAIT_S = 60
#: How long an error waits for its cancellation, which then goes on without it.
REPORT_WAIT_S = 1.0
#: A handler that has run for this long gets no more time.
MAX_WORK_S = 86_400
#: A handler's time is renewed four times within it, or within this.
MAX_RENEWAL_S = 300
#: These refuse every copy of a request. After any other refusal, a copy that a proxy made may yet be charged.
_FINAL = re.compile("invalid_.*|meterline_(no_binding|bad_binding|bad_signature|wrong_origin|inquiry|cancelled)")
#: The facilitator's store is down.
_BUSY = "meterline_busy"
_MIDDLEWARE = "BaseHTTPMiddleware.__call__"
_FIELDS = {
    "voucher": ("account", "provider", "total", "signature"),
    "order": ("key", "origin", "call", "seq", "limit", "unanswered", "signature"),
}

_Request = tuple[PaymentPayload, PaymentRequirements]
_Stop = Callable[[], object]
_Result = TypeVar("_Result")


def _is_ours(network: str) -> bool:
    return network.startswith(NETWORK_PREFIX)


def _with_extra(requirements: PaymentRequirements, **extra: object) -> PaymentRequirements:
    return requirements.model_copy(update={"extra": {**requirements.extra, **extra}})


def _is_report(keyed: PaymentRequirements) -> bool:
    return bool(keyed.extra.get("cancel") or keyed.extra.get("confirm"))


def _is_final(answer: SettleResponse, keyed: PaymentRequirements) -> bool:
    reason = answer.error_reason or ""
    return reason != _BUSY if _is_report(keyed) else answer.success or bool(_FINAL.fullmatch(reason))


def _busy(requirements: PaymentRequirements) -> SettleResponse:
    return SettleResponse(success=False, error_reason=_BUSY, transaction="", network=requirements.network)


def _plain(payload: PaymentPayload) -> Json:
    """The plain fields of a payer's voucher and order. With any others, it could make a report fail for ever."""
    return {
        part: {name: value for name in names if _is_plain(value := fields(payload.payload.get(part)).get(name))}
        for part, names in _FIELDS.items()
        if part in payload.payload
    }


def _reportable(payload: PaymentPayload) -> PaymentPayload:
    """Only what a report can name is settled, or its work could never be confirmed."""
    return payload.model_copy(update={"payload": {**payload.payload, **_plain(payload)}})


def _report(payload: PaymentPayload, keyed: PaymentRequirements) -> _Request:
    report = keyed if _is_report(keyed) else _with_extra(keyed, cancel=True)
    return PaymentPayload(accepted=report, payload=_plain(payload)), report


def _is_escrow(terms: PaymentRequirements) -> bool:
    return terms.extra.get("paymentFlow") == "escrow"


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


def _renewals(held: Callable[[], object], payload: PaymentPayload, keyed: PaymentRequirements) -> Iterator[_Request]:
    """A payer can make a handler slow, so its time is renewed for as long as it may yet answer."""
    deadline = time.monotonic() + MAX_WORK_S
    while held() is not None and time.monotonic() < deadline:
        yield _report(payload, _with_extra(keyed, confirm=True, running=True))


def _middlewares_locals() -> Mapping[str, object]:
    """Starlette ends the body of a handler that raises as if it were whole, and only its own frame has the error."""
    here = inspect.currentframe()
    frames = (it for it, _ in traceback.walk_stack(here) if it.f_code.co_qualname == _MIDDLEWARE)
    return next((it.f_locals for it in frames), {})


def _has_failed(middleware: Mapping[str, object]) -> bool:
    """Whether it, or one inside it, holds an error that it will raise only once the body has left."""
    if middleware.get("app_exc") is not None and not middleware.get("exception_already_raised"):
        return True
    for task in getattr(middleware.get("task_group"), "_tasks", ()):
        step = task.get_coro()
        while frame := getattr(step, "cr_frame", None):
            if frame.f_code.co_qualname == _MIDDLEWARE and _has_failed(frame.f_locals):
                return True
            step = step.cr_await
    return False


class _Work:
    """The settlements whose handlers are running. A middleware names one by the same payload object each time."""

    def __init__(self, start: Callable[[float, Iterator[_Request]], _Stop]) -> None:
        self._start = start
        self._settled: dict[int, tuple[PaymentRequirements, SettleResponse, _Stop | None]] = {}

    def begin(self, payload: PaymentPayload, keyed: PaymentRequirements, answer: SettleResponse) -> SettleResponse:
        if answer.success:
            pause_s = min(keyed.max_timeout_seconds or MAX_WORK_S, MAX_RENEWAL_S) / 4
            reports = _renewals(weakref.ref(payload), _report(payload, keyed)[0], keyed)
            self._settled[id(payload)] = keyed, answer, self._start(pause_s, reports) if _is_escrow(keyed) else None
            weakref.finalize(payload, self._settled.pop, id(payload), None)
        return answer

    def end(self, payload: PaymentPayload, terms: PaymentRequirements) -> tuple[_Request, SettleResponse] | None:
        """The report to send and the first answer, if this settlement follows the handler."""
        has_failed = terms.extra.get("cancel")
        if not (has_failed or _is_escrow(terms)) or id(payload) not in self._settled:
            return None
        keyed, answer, stop_timer = self._settled.pop(id(payload))
        if stop_timer:
            stop_timer()
        return _report(payload, keyed if has_failed else _with_extra(keyed, confirm=True)), answer


def _answer(settled: SettleResponse, heard: SettleResponse | None) -> SettleResponse:
    """A middleware withholds the work unless this is a success, so no payer can disown an answer that it has."""
    if heard and heard.success:
        return settled
    why = {"error_reason": "meterline_closed", "error_message": "the call's charge could not be confirmed"}
    return settled.model_copy(update={"success": False, "transaction": "", "amount": None, **why})


def _receipt(settled: SettleResponse, heard: SettleResponse | None) -> SettleResponse:
    """What the payer is told. The price stands until its cancellation is certain."""
    is_free = heard and heard.error_reason == "meterline_cancelled"
    return settled.model_copy(update={"amount": "0"}) if is_free else settled


class _Reports:
    """The confirmations and cancellations that have no answer yet, oldest first. They have one sender."""

    def __init__(self) -> None:
        self._waiting: deque[_Request] = deque()
        self._lock = threading.Lock()

    def note(self, payload: PaymentPayload, keyed: PaymentRequirements, answer: SettleResponse | None) -> bool:
        """Takes in how a settlement ended. Returns whether the caller must start a sender."""
        with self._lock:
            if keyed.extra.get("running") or (answer and _is_final(answer, keyed)):
                return False
            self._waiting.append(_report(payload, keyed))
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
        self._reports = _Reports()
        self._work = _Work(self._renew)
        self._tasks: set[asyncio.Task[Any]] = set()

    def get_supported(self) -> SupportedResponse:
        return _marked(self._client.get_supported())

    async def verify(self, payload: PaymentPayload, requirements: PaymentRequirements) -> VerifyResponse:
        return await self._client.verify(payload, requirements)

    async def settle(self, payload: PaymentPayload, requirements: PaymentRequirements) -> SettleResponse:
        if not _is_ours(requirements.network):
            return await self._client.settle(payload, requirements)
        middleware = _middlewares_locals()
        if _has_failed(middleware) and not requirements.extra.get("cancel"):
            return _answer(await self.settle(payload, _with_extra(requirements, cancel=True)), None)
        if ended := self._work.end(payload, requirements):
            if ended[0][1].extra.get("confirm"):
                return _answer(ended[1], await self._confirm(*ended[0]))
            done, _ = await asyncio.wait([self._start(self._try(ended[0]))], timeout=REPORT_WAIT_S)
            return _receipt(ended[1], done.pop().result() if done else None)
        if (excess := self._reports.take_excess()) and not _is_final(await self._send(*excess), excess[1]):
            return _busy(requirements)
        keyed = _with_extra(requirements, settlementKey=secrets.token_hex(16))
        if middleware and _is_escrow(keyed) and (task := asyncio.current_task()):
            task.add_done_callback(lambda _: self._cancel_if_forgotten(payload, keyed))
        return self._work.begin(payload, keyed, await self._send(_reportable(payload), keyed))

    def _cancel_if_forgotten(self, payload: PaymentPayload, keyed: PaymentRequirements) -> None:
        """The middleware reports nothing if its request's task is cancelled, and no answer has left then."""
        if ended := self._work.end(payload, _with_extra(keyed, cancel=True)):
            self._start(self._try(ended[0]))

    def _start(self, job: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        self._tasks.add(task := asyncio.create_task(job))
        task.add_done_callback(self._tasks.discard)
        return task

    def _renew(self, pause_s: float, reports: Iterator[_Request]) -> _Stop:
        async def renew() -> None:
            await asyncio.sleep(pause_s)
            for report in reports:
                self._start(self._try(report))
                await asyncio.sleep(pause_s)

        return self._start(renew()).cancel

    async def _confirm(self, payload: PaymentPayload, keyed: PaymentRequirements) -> SettleResponse | None:
        deadline = time.monotonic() + CONFIRM_WAIT_S
        while time.monotonic() < deadline:
            with suppress(Exception):
                if _is_final(heard := await self._client.settle(payload, keyed), keyed):
                    return heard
            await asyncio.sleep(RETRY_S)
        self._start(self._try((payload, _with_extra(keyed, cancel=True))))
        return None

    async def _try(self, report: _Request) -> SettleResponse | None:
        with suppress(Exception):
            return await self._send(*report)
        return None

    async def _send(self, payload: PaymentPayload, keyed: PaymentRequirements) -> SettleResponse:
        answer = None
        try:
            answer = await self._client.settle(payload, keyed)
            return answer
        finally:
            if self._reports.note(payload, keyed, answer):
                self._start(self._report_all())

    async def _report_all(self) -> None:
        while True:
            oldest, answer = self._reports.oldest(), None
            with suppress(Exception):
                answer = await self._client.settle(*oldest)
            if not answer or not _is_final(answer, oldest[1]):
                await asyncio.sleep(RETRY_S)
            elif not self._reports.finish_oldest():
                return


class FacilitatorSync:
    """`x402ResourceServerSync(FacilitatorSync(HTTPFacilitatorClientSync(...)))`"""

    def __init__(self, client: FacilitatorClientSync) -> None:
        self._client = client
        self._reports = _Reports()
        self._work = _Work(self._renew)

    def get_supported(self) -> SupportedResponse:
        return _marked(self._client.get_supported())

    def verify(self, payload: PaymentPayload, requirements: PaymentRequirements) -> VerifyResponse:
        return self._client.verify(payload, requirements)

    def settle(self, payload: PaymentPayload, requirements: PaymentRequirements) -> SettleResponse:
        if not _is_ours(requirements.network):
            return self._client.settle(payload, requirements)
        if ended := self._work.end(payload, requirements):
            if ended[0][1].extra.get("confirm"):
                return _answer(ended[1], self._confirm(*ended[0]))
            return _receipt(ended[1], self._try(ended[0]))
        if (excess := self._reports.take_excess()) and not _is_final(self._send(*excess), excess[1]):
            return _busy(requirements)
        keyed = _with_extra(requirements, settlementKey=secrets.token_hex(16))
        return self._work.begin(payload, keyed, self._send(_reportable(payload), keyed))

    def _renew(self, pause_s: float, reports: Iterator[_Request]) -> _Stop:
        def renew() -> None:
            while not has_ended.wait(pause_s) and (report := next(reports, None)):
                self._try(report)

        has_ended = threading.Event()
        threading.Thread(target=renew, daemon=True).start()
        return has_ended.set

    def _confirm(self, payload: PaymentPayload, keyed: PaymentRequirements) -> SettleResponse | None:
        deadline = time.monotonic() + CONFIRM_WAIT_S
        while time.monotonic() < deadline:
            with suppress(Exception):
                if _is_final(heard := self._client.settle(payload, keyed), keyed):
                    return heard
            time.sleep(RETRY_S)
        self._try((payload, _with_extra(keyed, cancel=True)))
        return None

    def _try(self, report: _Request) -> SettleResponse | None:
        heard: list[SettleResponse] = []

        def send() -> None:
            with suppress(Exception):
                heard.append(self._send(*report))

        (thread := threading.Thread(target=send, daemon=True)).start()
        thread.join(REPORT_WAIT_S)
        return heard[0] if heard else None

    def _send(self, payload: PaymentPayload, keyed: PaymentRequirements) -> SettleResponse:
        answer = None
        try:
            answer = self._client.settle(payload, keyed)
            return answer
        finally:
            if self._reports.note(payload, keyed, answer):
                threading.Thread(target=self._report_all, daemon=True).start()

    def _report_all(self) -> None:
        while True:
            oldest, answer = self._reports.oldest(), None
            with suppress(Exception):
                answer = self._client.settle(*oldest)
            if not answer or not _is_final(answer, oldest[1]):
                time.sleep(RETRY_S)
            elif not self._reports.finish_oldest():
                return
