"""The official x402 client's adapter for `requests`, with a wallet beneath it. `ClientScheme.adapter` makes one.

The wallet's transport speaks httpx2, so a paid request and its response are converted on each side of it.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import httpx2
import requests
import urllib3
from requests.adapters import HTTPAdapter
from urllib3.connection import HTTPConnection
from x402.http.clients.requests import x402HTTPAdapter

from .keepalive import SOCKET_OPTIONS
from .messages import approved_terms
from .offers import OfferCache
from .transport import SIGNED_BEFORE, PayingTransport
from .wallet import Wallet

_SOCKETS: dict[str, Any] = {"socket_options": [*HTTPConnection.default_socket_options, *SOCKET_OPTIONS]}


class _SigningAdapter(HTTPAdapter):
    """Pays for a request in which the client has accepted Meterline's terms. Any other passes unchanged."""

    wallet: Wallet
    offers: OfferCache

    def init_poolmanager(self, *arguments: Any, **options: Any) -> None:
        super().init_poolmanager(*arguments, **_SOCKETS | options)

    def proxy_manager_for(self, proxy: str, **options: Any) -> Any:
        return super().proxy_manager_for(proxy, **_SOCKETS | options)

    def send(self, request: Any, **options: Any) -> requests.Response:  # type: ignore[override]
        # The hooks are the one object that a request shares with its copies, and with the redirects that follow it.
        signed_before = request.hooks.setdefault(SIGNED_BEFORE, [])
        approved = approved_terms(request.headers.get("payment-signature"))
        if not approved:
            return super().send(request, **options)
        del request.headers["payment-signature"]
        network = _Network(partial(super().send, **options))
        converted = httpx2.Request(
            request.method, request.url, headers=_as_bytes(request.headers), content=request.body
        )
        converted.extensions[SIGNED_BEFORE] = signed_before
        timeout = options.get("timeout")
        if isinstance(read_s := timeout[-1] if isinstance(timeout, tuple) else timeout, int | float):
            converted.extensions["timeout"] = {"read": read_s}
        try:
            paid = PayingTransport(self.wallet, network, self.offers).pay_for(converted, approved)
        except httpx2.TransportError as error:
            is_own = isinstance(error.__cause__, requests.RequestException)
            ours = requests.ReadTimeout if isinstance(error, httpx2.ReadTimeout) else requests.ConnectionError
            raise (is_own and error.__cause__) or ours(str(error)) from None
        raw = urllib3.HTTPResponse(headers=_as_text(paid.headers), status=paid.status_code)
        # This is where `requests` looks for cookies.
        raw._original_response = network.original_response
        response = self.build_response(request, raw)
        response.raw = _Raw(paid, network.original_response)
        return response


class PayingAdapter(x402HTTPAdapter, _SigningAdapter):
    """The official adapter sends through its base class, which this order of inheritance makes ours."""

    def __init__(self, client: Any, wallet: Wallet) -> None:
        super().__init__(client)
        self.wallet = wallet
        self.offers = OfferCache()

    def send(self, request: Any, **options: Any) -> requests.Response:  # type: ignore[override]
        # The request that learns the price would use up a file or a generator, and the paid one would have no body.
        if not isinstance(request.body, bytes | str | None):
            pieces = [request.body.read()] if hasattr(request.body, "read") else _pieces_of(request.body)
            request.body = b"".join(it.encode() if isinstance(it, str) else it for it in pieces)
            request.headers.pop("transfer-encoding", None)
            request.headers["content-length"] = str(len(request.body))
            # Otherwise `requests` would try to rewind these bytes for a redirect.
            request._body_position = None
        return super().send(request, **options)


def _as_bytes(headers: Any) -> list[tuple[bytes, bytes]]:
    """`requests` reads and writes headers as Latin-1."""
    return httpx2.Headers(dict(headers), encoding="latin-1").raw


def _as_text(headers: httpx2.Headers) -> dict[str, str]:
    return dict(httpx2.Headers(headers.raw, encoding="latin-1"))


def _pieces_of(body: Any) -> Any:
    return [body] if isinstance(body, bytearray | memoryview) else body


class _Network(httpx2.BaseTransport):
    """Sends through `requests`, so that the caller's timeout, proxies and TLS settings apply."""

    def __init__(self, send: Callable[[requests.PreparedRequest], requests.Response]) -> None:
        self._send = send
        #: The `http.client` response to the caller's own request, and not to a payment during it.
        self.original_response: Any = None

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        converted = requests.Request(request.method, str(request.url), _as_text(request.headers), data=request.read())
        try:
            response = self._send(converted.prepare())
        except requests.ConnectTimeout as error:
            raise httpx2.ConnectTimeout(str(error)) from error
        except requests.Timeout as error:
            raise httpx2.ReadTimeout(str(error)) from error
        except requests.ConnectionError as error:
            raise httpx2.ReadError(str(error)) from error
        if request.extensions.get(SIGNED_BEFORE) is not None:
            self.original_response = getattr(response.raw, "_original_response", None)
        # Before urllib3 2, a body that is shorter than its length passes for a whole one.
        response.raw.enforce_content_length = True
        headers, version = _as_bytes(response.headers), {"http_version": b"HTTP/1.1"}
        return httpx2.Response(response.status_code, headers=headers, stream=_Body(response), extensions=version)


class _Body(httpx2.SyncByteStream):
    def __init__(self, response: requests.Response) -> None:
        self._response = response

    def __iter__(self) -> Iterator[bytes]:
        try:
            yield from self._response.raw.stream(decode_content=False)
        except urllib3.exceptions.ReadTimeoutError as error:
            raise httpx2.ReadTimeout(str(error)) from error
        except urllib3.exceptions.HTTPError as error:
            raise httpx2.ReadError(str(error)) from error

    def close(self) -> None:
        self._response.close()


class _Raw:
    """The part of urllib3's response through which `requests` reads a body."""

    def __init__(self, response: httpx2.Response, original_response: Any) -> None:
        self._response = response
        self._original_response = original_response
        self._chunks = response.iter_bytes()
        self._unread = b""

    def stream(self, *_: object, **__: object) -> Iterator[bytes]:
        while chunk := self._next_chunk():
            yield chunk

    def read(self, amt: int | None = None, **_: object) -> bytes:
        if amt is None:
            return b"".join(self.stream())
        chunk = self._next_chunk()
        self._unread = chunk[amt:]
        return chunk[:amt]

    def _next_chunk(self) -> bytes:
        unread, self._unread = self._unread, b""
        try:
            return unread or next(filter(None, self._chunks), b"")
        except httpx2.RequestError as error:
            raise requests.ConnectionError(str(error)) from error

    def close(self) -> None:
        self._response.close()
