"""Goes beneath the paying transport, and makes an `@x402/mcp` server look like one that charges over HTTP."""

from collections.abc import AsyncIterator

import httpx2

from .mcp import as_headers, first_message, rpc_request, with_payment
from .messages import Json, Terms, decode_header, items, parse_json
from .offers import MAX_ROUTES
from .transport import without

#: The most that is read of an answer before it is passed on.
MAX_PEEKED_BYTES = 256 << 10


class McpTransport(httpx2.AsyncBaseTransport):
    def __init__(self, inner: httpx2.AsyncBaseTransport) -> None:
        self._inner = inner
        #: The URLs that have named their terms inside a message.
        self._in_band: set[httpx2.URL] = set()

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        call = rpc_request(await request.aread())
        if call.get("method") != "tools/call":
            return await self._inner.handle_async_request(request)
        if is_paid := request.url in self._in_band and "payment-signature" in request.headers:
            request = _paying_in_band(request, call)
        response = await self._inner.handle_async_request(request)
        if "payment-required" in response.headers:
            self._in_band.discard(request.url)
        if response.status_code != 200 or "payment-response" in response.headers:
            return response

        body = _PeekedBody(response)
        try:
            headers = as_headers(await body.first_message(), is_paid)
        except BaseException:
            await response.aclose()
            raise
        # Terms of other networks alone are left for the client, which may have another way to pay.
        offers = items(decode_header(headers.get("payment-required")).get("accepts"))
        if names_terms := any(map(Terms.parse, offers)):
            if len(self._in_band) >= MAX_ROUTES:
                self._in_band.clear()
            self._in_band.add(request.url)
        kept = without(response.headers, b"content-encoding", b"content-length") + httpx2.Headers(headers).raw
        status = 402 if names_terms else 200
        return httpx2.Response(status, headers=kept, stream=body, extensions=response.extensions)

    async def aclose(self) -> None:
        await self._inner.aclose()


def _paying_in_band(request: httpx2.Request, call: Json) -> httpx2.Request:
    body = with_payment(call, request.headers["payment-signature"])
    headers = without(request.headers, b"payment-signature", b"content-length", b"transfer-encoding")
    return httpx2.Request(request.method, request.url, headers=headers, content=body, extensions=request.extensions)


class _PeekedBody(httpx2.AsyncByteStream):
    def __init__(self, response: httpx2.Response) -> None:
        self._response = response
        self._rest = response.aiter_bytes()
        self._start = b""

    async def first_message(self) -> Json | None:
        has_events = self._response.headers.get("content-type", "").startswith("text/event-stream")
        async for chunk in self._rest:
            self._start += chunk
            if has_events and (message := first_message(self._start)) is not None:
                return message
            if len(self._start) > MAX_PEEKED_BYTES:
                return None
        return None if has_events else parse_json(self._start)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        yield self._start
        async for chunk in self._rest:
            yield chunk

    async def aclose(self) -> None:
        await self._response.aclose()
