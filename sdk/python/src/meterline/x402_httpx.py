"""The transport that goes beneath the official x402 client. `ClientScheme.transport` makes one."""

from typing import Any, ClassVar, cast

import httpx

from .async_transport import AsyncAnswer, AsyncNetwork, AsyncPayingTransport, AsyncStream
from .call import Call
from .messages import approved_terms
from .transport import LIMITS, signed_before
from .wallet import Wallet


class SigningTransport(httpx.AsyncBaseTransport):
    """Pays for a request in which the client has accepted Meterline's terms. Any other passes unchanged."""

    def __init__(self, wallet: Wallet, inner: httpx.AsyncBaseTransport | None) -> None:
        self._inner: Any = inner or AsyncNetwork(cast(Any, httpx.AsyncClient(limits=httpx.Limits(**vars(LIMITS)))))
        self._paying = _PayingTransport(wallet, cast(Any, self._inner))

    async def handle_async_request(self, request: Any) -> Any:
        approved = approved_terms(request.headers.get("payment-signature"))
        if not approved:
            # The client pays with a copy of this request, so the list that they share must be made now.
            signed_before(request)
            return await self._inner.handle_async_request(request)
        del request.headers["payment-signature"]
        return await self._paying.pay_for(request, approved)

    async def aclose(self) -> None:
        await self._paying.aclose()


class _PayingTransport(AsyncPayingTransport):
    httpx: ClassVar[Any] = httpx

    def _stream(self, call: Call, request: Any, response: Any) -> AsyncStream:
        return _Stream(self, call, request, response)

    def _answer(self, call: Call, request: Any, response: Any) -> Any:
        return _Answer(self, call, request, response)


class _Answer(AsyncAnswer, httpx.AsyncByteStream):
    """httpx takes only a stream of its own class."""


class _Stream(AsyncStream, httpx.AsyncByteStream):
    """httpx takes only a stream of its own class."""
