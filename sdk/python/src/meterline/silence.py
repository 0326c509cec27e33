"""Gets an order past a hung instance. This is "Silent requests" in docs/x402.md."""

import asyncio
import contextvars
import threading
from collections.abc import Callable, Coroutine
from concurrent import futures
from contextlib import suppress
from dataclasses import replace
from typing import Any

import httpx2

from .messages import decode_header, fields
from .payment import Reply, Send, is_undecided

#: The silence before a probe, and how long one may take. In a fault the pauses are half of it.
PROBE_AFTER_S = 2.0
#: An upload at this rate is no silence.
BYTES_PER_S = 64 << 10
MAX_COPIES = 4

Exchanged = tuple[httpx2.Response, Reply]


class Silence:
    """What to do about one request while it has no answer. It does no I/O."""

    def __init__(self, send: Send, request: httpx2.Request, lost: Exception) -> None:
        payment = decode_header(send.payment)
        order, path = fields(fields(payment.get("payload")).get("order")), request.url.raw_path.partition(b"?")[0]
        self.is_watched = fields(fields(payment.get("accepted")).get("extra")).get("takesProbes") is True
        self.send, self.copy = send, replace(send, is_copy=True)
        self.pause_s = PROBE_AFTER_S + (0 if send.method else len(request.content) // BYTES_PER_S)
        self._probe = Send(f"{path.decode()}?meterline-probe={order.get('key')}.{order.get('call')}", "GET")
        self._copies = 0
        self._lost = lost

    @property
    def probe(self) -> Send | None:
        """A load balancer that takes turns could give every probe to one instance, and every copy to the other."""
        return None if self._copies % 2 else self._probe

    def sends_copy(self, advice: str) -> bool:
        self.pause_s = PROBE_AFTER_S if advice == "wait" else PROBE_AFTER_S / 2
        is_wanted = advice == "repeat" or (advice == "running" and self.send.method is not None)
        is_sent = is_wanted and self._copies < MAX_COPIES
        self._copies += is_sent
        return is_sent

    def is_ended_by(self, reply: Reply, is_copy: bool) -> bool:
        if is_copy and not (reply.settlement or reply.is_timeout):
            return False
        return not self._copies or reply.is_timeout or not is_undecided(self.send, reply)

    def give_up(self) -> Exchanged:
        return httpx2.Response(502), Reply(error=self._lost)


def watch(silence: Silence, exchange: Callable[[Send], Exchanged]) -> Exchanged:
    """A blocking request cannot be left, so each runs on a thread of its own."""

    def start(send: Send) -> futures.Future[Exchanged]:
        future: futures.Future[Exchanged] = futures.Future()

        def run() -> None:
            try:
                future.set_result(exchange(send))
            except BaseException as error:
                future.set_exception(error)

        threading.Thread(target=contextvars.copy_context().run, args=[run], name="meterline", daemon=True).start()
        return future

    def discard(future: futures.Future[Exchanged]) -> None:
        if not future.exception():
            future.result()[0].close()

    def ask(probe: Send) -> str:
        (future := start(probe)).add_done_callback(discard)
        with suppress(Exception):
            return _advice(future.result(PROBE_AFTER_S)[1])
        return ""

    pending = {original := start(silence.send)}
    try:
        while pending:
            if done := futures.wait(pending, silence.pause_s, futures.FIRST_COMPLETED).done:
                pending.remove(first := done.pop())
                if silence.is_ended_by(first.result()[1], first is not original):
                    return first.result()
                discard(first)
                continue
            advice = ask(probe) if (probe := silence.probe) else "repeat"
            if any(it.done() for it in pending):
                continue
            if advice == "retry":
                break
            if silence.sends_copy(advice):
                pending.add(start(silence.copy))
        return silence.give_up()
    finally:
        for future in pending:
            future.add_done_callback(discard)


async def watch_async(silence: Silence, exchange: Callable[[Send], Coroutine[Any, Any, Exchanged]]) -> Exchanged:
    async def ask(pause_s: float) -> str:
        await asyncio.sleep(pause_s)
        if not (probe := silence.probe):
            return "repeat"
        with suppress(Exception):
            response, reply = await asyncio.wait_for(exchange(probe), PROBE_AFTER_S)
            await response.aclose()
            return _advice(reply)
        return ""

    original = asyncio.create_task(exchange(silence.send))
    pending, asking = {original}, asyncio.create_task(ask(silence.pause_s))
    try:
        while pending:
            await asyncio.wait([*pending, asking], return_when=asyncio.FIRST_COMPLETED)
            if first := next((it for it in pending if it.done()), None):
                pending.remove(first)
                if silence.is_ended_by(first.result()[1], first is not original):
                    return first.result()
                await first.result()[0].aclose()
            elif asking.result() == "retry":
                break
            else:
                if silence.sends_copy(asking.result()):
                    pending.add(asyncio.create_task(exchange(silence.copy)))
                asking = asyncio.create_task(ask(silence.pause_s))
        return silence.give_up()
    finally:
        asking.cancel()
        for task in [it for it in pending if not it.cancel()]:
            with suppress(Exception):
                await task.result()[0].aclose()


def _advice(reply: Reply) -> str:
    return reply.headers.get("meterline-probe", "")
