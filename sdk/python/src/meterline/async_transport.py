"""The twin of transport.py for asyncio."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import closing, suppress
from typing import Any

import httpx2

from .answer import AnswerProgress
from .backlog import Backlog
from .call import Call
from .keepalive import keep_alive
from .mcp_transport import McpTransport
from .messages import Need, PaymentError, Terms
from .payment import AnswerTimeout, Flow, Reply, Send
from .silence import Exchanged, watch_async
from .stream import StreamReader, error_event
from .transport import (
    LIMITS,
    MAX_OFFER_BYTES,
    SLOW_PAYMENT,
    TIME_TO_LEAVE_S,
    TIMEOUT,
    TransportBase,
    is_compressed_on_the_way,
    is_kept,
    payment_wait_s,
)
from .wallet import Wallet

#: A payment goes on after its caller has given up, so that `on_payment` is told of it.
_PAYMENTS: set[asyncio.Task[None]] = set()


def async_paying_client(wallet: Wallet) -> httpx2.AsyncClient:
    """The same for `AsyncOpenAI` and `AsyncAnthropic`. It needs asyncio."""
    return httpx2.AsyncClient(transport=AsyncPayingTransport(wallet), timeout=TIMEOUT)


class AsyncNetwork(httpx2.AsyncBaseTransport):
    """The same, through an asyncio client of httpx2 or of httpx."""

    def __init__(self, client: httpx2.AsyncClient) -> None:
        self._client = client

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        keep_alive(request, is_async=True)
        return await self._client.send(request, stream=True, auth=None)

    async def aclose(self) -> None:
        await self._client.aclose()


class AsyncPayingTransport(TransportBase, httpx2.AsyncBaseTransport):
    """Pays from `wallet` for what `inner` fetches."""

    def __init__(self, wallet: Wallet, inner: httpx2.AsyncBaseTransport | None = None) -> None:
        super().__init__(wallet)
        self._inner = inner or AsyncNetwork(httpx2.AsyncClient(limits=LIMITS))
        if self.httpx is httpx2:
            self._inner = McpTransport(self._inner)
        self._reports: set[asyncio.Task[None]] = set()

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        return await self.pay_for(request)

    async def pay_for(self, request: httpx2.Request, approved: Terms | None = None) -> httpx2.Response:
        await request.aread()
        call = self._begin(request, approved)
        stop_watching = self._watch(call, request)
        try:
            response = await self.run(call.start(), request)
        except PaymentError as error:
            response = self._refusal(request, error)
        except (self.httpx.TimeoutException, asyncio.CancelledError):
            self.leave(call, request)
            raise
        finally:
            if not call.is_metered_stream:
                stop_watching()
        self._end(request, call, response)
        if call.is_metered_stream:
            stream = self._stream(call, request, response)
            stream.stop_watching = stop_watching
            response = self._with_body(response, stream)
        elif call.is_paid_answer:
            response = self._with_answer(response, self._answer(call, request, response))
        return response

    def _watch(self, call: Call, request: httpx2.Request) -> Callable[[], object]:
        """Watches for a hop that holds a stream back, until the result is called."""

        async def watch() -> None:
            with suppress(Exception):
                while (pause_s := call.time_to_silence()) is not None:
                    await asyncio.sleep(pause_s)
                    await (await self.run(call.pay_ahead(), request)).aclose()

        return (lambda: None) if call.time_to_silence() is None else asyncio.create_task(watch()).cancel

    def leave(self, call: Call, request: httpx2.Request) -> None:
        async def send(report: Flow[None]) -> None:
            with suppress(Exception):
                await (await asyncio.wait_for(self.run(report, request), TIME_TO_LEAVE_S)).aclose()

        if report := call.leave():
            self._reports.add(task := asyncio.create_task(send(report)))
            task.add_done_callback(self._reports.discard)

    async def run(self, flow: Flow[Any], request: httpx2.Request) -> httpx2.Response:
        """Makes the requests that a flow asks for, and returns the last response."""
        response, reply = httpx2.Response(502), Reply()
        with closing(flow):
            try:
                step = next(flow)
                while True:
                    await response.aclose()
                    if isinstance(step, Send):
                        response, reply = await self._exchange(request, step)
                    else:
                        await asyncio.sleep(step)
                    step = flow.send(reply)
            except StopIteration:
                return response
            except AnswerTimeout as error:
                await response.aclose()
                raise self.httpx.ReadTimeout(str(error)) from None
            except BaseException:
                await response.aclose()
                raise

    async def _exchange(self, request: httpx2.Request, send: Send) -> Exchanged:
        async def fetch_head(send: Send) -> Exchanged:
            try:
                response = await self._inner.handle_async_request(self._build(request, send))
            except self.httpx.TransportError as error:
                return httpx2.Response(502), self._failure(error)
            return response, Reply(response.status_code, response.headers)

        silence = self._silence(request, send)
        response, reply = await (watch_async(silence, fetch_head) if silence.is_watched else fetch_head(send))
        try:
            if is_kept(response):
                response = self._reread(response, b"".join([chunk async for chunk in response.aiter_raw()]))
            if not reply.names_terms:
                return response, reply
            body = bytearray()
            async for chunk in response.aiter_bytes():
                body += chunk
                if len(body) > MAX_OFFER_BYTES:
                    break
            return response, Reply(reply.status, reply.headers, bytes(body))
        except self.httpx.TransportError as error:
            return httpx2.Response(502), self._failure(error)

    def _stream(self, call: Call, request: httpx2.Request, response: httpx2.Response) -> "AsyncStream":
        return AsyncStream(self, call, request, response)

    def _answer(self, call: Call, request: httpx2.Request, response: httpx2.Response) -> Any:
        return AsyncAnswer(self, call, request, response)

    async def aclose(self) -> None:
        try:
            await asyncio.gather(*self._reports)
        finally:
            await self._inner.aclose()


class AsyncAnswer(httpx2.AsyncByteStream):
    """A paid answer's body. If it breaks off it is fetched again, and if that fails its call is told."""

    def __init__(self, transport: AsyncPayingTransport, call: Call, request: httpx2.Request, response: Any) -> None:
        self._transport = transport
        self._call = call
        self._request = request
        self._response = response
        self._body = response.stream
        self._decodes = is_compressed_on_the_way(response)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        try:
            async for chunk in self._rest(AnswerProgress()):
                self._call.note_body(chunk)
                yield chunk
            self._call.note_end()
        except (Exception, asyncio.CancelledError) as error:
            self._call.note_unanswered()
            if isinstance(error, (self._transport.httpx.TimeoutException, asyncio.CancelledError)):
                self._transport.leave(self._call, self._request)
            self._call.note_end()
            raise
        finally:
            self._call.note_body(None)

    async def _rest(self, progress: AnswerProgress) -> AsyncIterator[bytes]:
        try:
            async for chunk in self._response.aiter_bytes() if self._decodes else self._body:
                yield progress.new_part(chunk)
                if progress.differs:
                    return
            self._transport.check_end(self._request, self._response)
        except self._transport.httpx.TransportError as error:
            if isinstance(error, self._transport.httpx.TimeoutException) or not progress.restart():
                raise
            self._call.note_body(None)
            await self._body.aclose()
            with suppress(PaymentError):
                self._response = await self._transport.run(self._call.fetch_again(), self._request)
                self._body = self._response.stream
                async for chunk in self._rest(progress):
                    yield chunk
                if progress.is_level:
                    return
            raise

    async def aclose(self) -> None:
        self._call.note_body(None)
        self._transport.leave(self._call, self._request)
        await self._body.aclose()


class AsyncStream(httpx2.AsyncByteStream):
    """A model's stream. It pays in another task, so that reading goes on meanwhile."""

    def __init__(
        self, transport: AsyncPayingTransport, call: Call, request: httpx2.Request, response: httpx2.Response
    ) -> None:
        self._transport = transport
        self._call = call
        self._request = request
        self._response = response
        self._reader = StreamReader(call)
        call.hand_over(self)
        self._payment: asyncio.Task[None] | None = None
        self.stop_watching: Callable[[], object] = lambda: None

    async def __aiter__(self) -> AsyncIterator[bytes]:
        try:
            self._call.note_reading(True)
            async for event in self._read_ahead():
                self._call.note_reading(False)
                yield event
                self._call.note_reading(True)
        except PaymentError as error:
            await self.aclose()
            yield error_event(error)
            raise self._transport.httpx.ReadError(str(error)) from error

    async def _read_ahead(self) -> AsyncIterator[bytes]:
        events, backlog = self._events(), Backlog()
        while True:
            while backlog.wants_more():
                try:
                    backlog.add(await anext(events, None))
                except PaymentError as error:
                    backlog.add(error)
            if (event := backlog.take()) is None:
                return
            yield event
            backlog.note_read()

    async def _events(self) -> AsyncIterator[bytes]:
        try:
            async for chunk in self._response.aiter_bytes():
                self._call.note_bytes()
                for event in self._reader.feed(chunk):
                    if not isinstance(event, Need):
                        yield event
                        continue
                    if not await self._finish_payment():
                        raise PaymentError("bad_response", SLOW_PAYMENT)
                    self._payment = asyncio.create_task(self._pay(event))
                    _PAYMENTS.add(self._payment)
                    self._payment.add_done_callback(_PAYMENTS.discard)
        except self._transport.httpx.RequestError as error:
            if isinstance(error, self._transport.httpx.TimeoutException):
                self._payment = None
            self._reader.finish(repr(error))
        self._reader.finish()

    async def _pay(self, need: Need) -> None:
        # The call remembers a failure, and the reader reports it after the output that was paid for.
        with suppress(PaymentError, self._transport.httpx.RequestError):
            response = await self._transport.run(self._call.top_up(need), self._request)
            await response.aclose()

    async def _finish_payment(self) -> bool:
        """Returns whether the payment under way, if any, has ended in time. If not, it is cancelled."""
        if not (payment := self._payment):
            return True
        _, late = await asyncio.wait([payment], timeout=payment_wait_s(self._call))
        self._payment = None
        if late:
            payment.cancel()
        else:
            payment.result()
        return not late

    async def aclose(self) -> None:
        self.stop_watching()
        self._call.close()
        await self._response.aclose()
        if not ((task := asyncio.current_task()) and task.cancelling()):
            await self._finish_payment()
