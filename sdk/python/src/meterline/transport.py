"""Transports for httpx2, and so for the official `openai` client, that pay as they go.

A payment that cannot be made becomes a 402, or a stream's last event, with an error in OpenAI's
shape. Clients report those clearly, where they would take an exception for a network error, and retry.
"""

import asyncio
import threading
import time
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx2

from .messages import PaymentError, Terms
from .meter import Meter, Need
from .purchase import Purchase
from .wallet import Wallet

#: A server may wait 25 s for a hub's failover, and a model far longer for its first token.
TIMEOUT = httpx2.Timeout(600, connect=5)
#: Were the pool full of streams, the payments that they wait for could not be sent.
LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)
MAX_ROUTES = 1024
_PAYMENT_TIMEOUT = httpx2.Timeout(30, connect=5)


def paying_client(wallet: Wallet) -> httpx2.Client:
    """For `OpenAI(http_client=...)`, or for any paid API."""
    return httpx2.Client(transport=PayingTransport(wallet), timeout=TIMEOUT)


def async_paying_client(wallet: Wallet) -> httpx2.AsyncClient:
    """For `AsyncOpenAI(http_client=...)`, or for any paid API. It needs asyncio."""
    return httpx2.AsyncClient(transport=AsyncPayingTransport(wallet), timeout=TIMEOUT)


class PayingTransport(httpx2.BaseTransport):
    """Pays from `wallet` for what `inner` fetches."""

    def __init__(self, wallet: Wallet, inner: httpx2.BaseTransport | None = None) -> None:
        self._routes = _Routes(wallet)
        self._inner = inner or httpx2.HTTPTransport(limits=LIMITS)

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        try:
            with self._routes.begin(request) as purchase:
                response = _buy(self._inner, purchase, request)
        except PaymentError as error:
            self._routes.remember(request, None)
            return httpx2.Response(402, json=error.to_json())
        self._routes.remember(request, purchase.terms)
        meter = _meter(purchase, response)
        return _with_body(response, _Stream(self._inner, meter, response)) if meter else response

    def close(self) -> None:
        self._inner.close()


class _Stream(httpx2.SyncByteStream):
    """Pays on a thread of its own, so that reading goes on meanwhile."""

    def __init__(self, inner: httpx2.BaseTransport, meter: Meter, response: httpx2.Response) -> None:
        self._inner, self._meter, self._response = inner, meter, response
        self._payer = ThreadPoolExecutor(1, "meterline")

    def __iter__(self) -> Iterator[bytes]:
        for chunk in self._response.iter_bytes():
            for event in self._meter.feed(chunk):
                if isinstance(event, Need):
                    self._payer.submit(self._meet, event)
                else:
                    yield event
        yield self._meter.rest()

    def close(self) -> None:
        self._response.close()
        # A payment cut off half way would leave a gap, for the pair's other calls to wait at.
        self._payer.shutdown(cancel_futures=True)

    def _meet(self, need: Need) -> None:
        try:
            with self._meter.purchase(need) as purchase:
                while True:
                    try:
                        response = _buy(self._inner, purchase, _about(self._meter, need, "POST"))
                        response.read()
                        return _check_taken(purchase, response)
                    except httpx2.TransportError as error:
                        time.sleep(purchase.again(_unreachable(error)))
        except PaymentError as error:
            self._meter.failure = error
        with suppress(httpx2.TransportError):
            self._inner.handle_request(_about(self._meter, need, "DELETE")).close()


def _buy(inner: httpx2.BaseTransport, purchase: Purchase, request: httpx2.Request) -> httpx2.Response:
    while True:
        response = inner.handle_request(_with_headers(request, purchase.headers()))
        try:
            pause_s = purchase.hear(response.status_code, response.headers)
        except PaymentError:
            response.close()
            raise
        if pause_s is None:
            return response
        response.close()
        time.sleep(pause_s)


class AsyncPayingTransport(httpx2.AsyncBaseTransport):
    """Pays from `wallet` for what `inner` fetches."""

    def __init__(self, wallet: Wallet, inner: httpx2.AsyncBaseTransport | None = None) -> None:
        self._routes = _Routes(wallet)
        self._inner = inner or httpx2.AsyncHTTPTransport(limits=LIMITS)

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        try:
            with self._routes.begin(request) as purchase:
                response = await _buy_async(self._inner, purchase, request)
        except PaymentError as error:
            self._routes.remember(request, None)
            return httpx2.Response(402, json=error.to_json())
        self._routes.remember(request, purchase.terms)
        meter = _meter(purchase, response)
        return _with_body(response, _AsyncStream(self._inner, meter, response)) if meter else response

    async def aclose(self) -> None:
        await self._inner.aclose()


class _AsyncStream(httpx2.AsyncByteStream):
    """Pays in a task of its own, so that reading goes on meanwhile."""

    def __init__(self, inner: httpx2.AsyncBaseTransport, meter: Meter, response: httpx2.Response) -> None:
        self._inner, self._meter, self._response = inner, meter, response
        self._payments: set[asyncio.Task[None]] = set()

    async def __aiter__(self) -> AsyncIterator[bytes]:
        async for chunk in self._response.aiter_bytes():
            for event in self._meter.feed(chunk):
                if isinstance(event, Need):
                    payment = asyncio.create_task(self._meet(event))
                    self._payments.add(payment)
                    payment.add_done_callback(self._payments.discard)
                else:
                    yield event
        yield self._meter.rest()

    async def aclose(self) -> None:
        await self._response.aclose()
        if self._payments:
            await asyncio.wait(self._payments)

    async def _meet(self, need: Need) -> None:
        try:
            with self._meter.purchase(need) as purchase:
                while True:
                    try:
                        response = await _buy_async(self._inner, purchase, _about(self._meter, need, "POST"))
                        await response.aread()
                        return _check_taken(purchase, response)
                    except httpx2.TransportError as error:
                        await asyncio.sleep(purchase.again(_unreachable(error)))
        except PaymentError as error:
            self._meter.failure = error
        with suppress(httpx2.TransportError):
            response = await self._inner.handle_async_request(_about(self._meter, need, "DELETE"))
            await response.aclose()


async def _buy_async(inner: httpx2.AsyncBaseTransport, purchase: Purchase, request: httpx2.Request) -> httpx2.Response:
    while True:
        response = await inner.handle_async_request(_with_headers(request, purchase.headers()))
        try:
            pause_s = purchase.hear(response.status_code, response.headers)
        except PaymentError:
            await response.aclose()
            raise
        if pause_s is None:
            return response
        await response.aclose()
        await asyncio.sleep(pause_s)


class _Routes:
    """The terms of recently paid routes, which save their next calls the 402."""

    def __init__(self, wallet: Wallet) -> None:
        self._wallet = wallet
        self._terms: dict[tuple[str, str, str], Terms] = {}
        self._lock = threading.Lock()

    def begin(self, request: httpx2.Request) -> Purchase:
        return Purchase(self._wallet, _origin(request), self._terms.get(_route(request)))

    def remember(self, request: httpx2.Request, terms: Terms | None) -> None:
        with self._lock:
            self._terms.pop(_route(request), None)
            if terms:
                self._terms[_route(request)] = terms
            if len(self._terms) > MAX_ROUTES:
                del self._terms[next(iter(self._terms))]


def _origin(request: httpx2.Request) -> str:
    return f"{request.url.scheme}://{request.url.netloc.decode()}"


def _route(request: httpx2.Request) -> tuple[str, str, str]:
    return request.method, _origin(request), request.url.path


def _with_headers(request: httpx2.Request, payment: dict[str, str]) -> httpx2.Request:
    headers = request.headers.copy()
    headers.update(payment)
    return httpx2.Request(
        request.method, request.url, headers=headers, stream=request.stream, extensions=request.extensions
    )


def _meter(purchase: Purchase, response: httpx2.Response) -> Meter | None:
    terms, streams = purchase.terms, response.headers.get("content-type", "").startswith("text/event-stream")
    return Meter(purchase.wallet, purchase.origin, terms) if terms and terms.tokens_per_unit and streams else None


def _with_body(response: httpx2.Response, body: httpx2.SyncByteStream | httpx2.AsyncByteStream) -> httpx2.Response:
    stale = ("content-encoding", "content-length")
    headers = [(name, value) for name, value in response.headers.multi_items() if name not in stale]
    return httpx2.Response(response.status_code, headers=headers, stream=body, extensions=response.extensions)


def _about(meter: Meter, need: Need, method: str) -> httpx2.Request:
    return httpx2.Request(method, meter.origin + need.path, extensions={"timeout": _PAYMENT_TIMEOUT.as_dict()})


def _check_taken(purchase: Purchase, response: httpx2.Response) -> None:
    if not purchase.terms:
        raise PaymentError("bad_stream", f"a payment got status {response.status_code}, and no settlement")


def _unreachable(error: httpx2.TransportError) -> PaymentError:
    return PaymentError("unreachable", f"a payment could not be delivered: {error!r}")
