"""A transport for httpx2 that pays as it goes. The official `openai` and `anthropic` clients are built on httpx2.

A call that cannot be paid becomes a 402 with an error in OpenAI's shape. Clients report that clearly, whereas they
would take an exception for a network error, and retry. A stream that ends early gives an error event and then fails
its next read, because some clients ignore the one and some the other.
"""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from contextvars import copy_context
from typing import Any, ClassVar

import httpx2

from .answer import MAX_KEPT_BYTES, AnswerProgress
from .backlog import Backlog
from .call import Call
from .keepalive import keep_alive
from .mcp import rpc_error, rpc_item, rpc_request
from .messages import Need, PaymentError, Terms, whole
from .offers import OfferCache
from .payment import TIME_TO_PAY_S, AnswerTimeout, Flow, Reply, Send
from .silence import Exchanged, Silence, watch
from .stream import StreamReader, error_event
from .wallet import Wallet

#: A server may wait 25 s for a hub's failover, and a model far longer for its first token.
TIMEOUT = httpx2.Timeout(600, connect=5)
#: Were the pool full of streams, the payments that they wait for could not be sent.
LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)
#: The most that is read of a 402's body, which holds the price table.
MAX_OFFER_BYTES = 4 << 20
#: The longest that a stream waits for a payment of its own, however slowly a site answers it. One that goes on
#: waits twice as long, so that a payment whose reply has timed out can be sent again.
PAYMENT_WAIT_S = 30
#: The longest that the report of a closed call holds its program up.
TIME_TO_LEAVE_S = 2
_PAYMENT_TIMEOUT = httpx2.Timeout(30, connect=5)
_ABOUT_THE_BODY = (b"content-", b"transfer-encoding", b"expect")
SLOW_PAYMENT = "the provider asks for more before it has answered the last payment"
#: The key under which a request carries `signed_before`.
SIGNED_BEFORE = "meterline.signed_before"


def paying_client(wallet: Wallet) -> httpx2.Client:
    """For `OpenAI(http_client=...)` or `Anthropic(http_client=...)`, or for any API that takes Meterline."""
    return httpx2.Client(transport=PayingTransport(wallet), timeout=TIMEOUT)


def signed_before(request: httpx2.Request) -> list[int]:
    """What the requests that redirected to this one have used of the ceiling, as a list to sum.

    A client follows redirects above its transport, so each looks like a new call, and a site could take a ceiling
    for each. But the client copies a request's extensions into the next, and so they all share this list.
    """
    amounts: list[int] = request.extensions.setdefault(SIGNED_BEFORE, [])
    return amounts


class _Network(httpx2.BaseTransport):
    """Sends through a plain client, since only a client with no transport of its own follows the proxy variables."""

    def __init__(self) -> None:
        self._client = httpx2.Client(limits=LIMITS)

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        keep_alive(request)
        return self._client.send(request, stream=True, auth=None)

    def close(self) -> None:
        self._client.close()


class TransportBase:
    """What the blocking and the asyncio transport share."""

    #: The package whose requests this takes. The official x402 client uses httpx, which has the same interface.
    httpx: ClassVar[Any] = httpx2

    def __init__(self, wallet: Wallet, offers: OfferCache | None = None) -> None:
        self._wallet = wallet
        self._offers = offers or OfferCache()

    def _begin(self, request: httpx2.Request, approved: Terms | None) -> Call:
        route = (request.method, _origin(request), request.url.path + rpc_item(rpc_request(request.content)))
        timeout_s = request.extensions.get("timeout", {}).get("read") or math.inf
        patience_s = min(TIME_TO_PAY_S, timeout_s)
        url, used = str(request.url), sum(signed_before(request))
        key = request.headers.get("idempotency-key", "")
        return Call(self._wallet, self._offers, route, url, request.content, approved, used, patience_s, timeout_s, key)

    def _end(self, request: httpx2.Request, call: Call, response: httpx2.Response) -> None:
        # No redirect follows a success. If the caller then sends the same request again, that is a new call.
        signed_before(request)[:] = [] if response.is_success else [call.used]

    def _build(self, request: httpx2.Request, send: Send) -> Any:
        url = _origin(request) + send.path if send.path else request.url
        if send.method:
            headers = [it for it in request.headers.raw if not it[0].lower().startswith(_ABOUT_THE_BODY)]
            built = self.httpx.Request(
                send.method, url, headers=headers, extensions={"timeout": _PAYMENT_TIMEOUT.as_dict()}
            )
        else:
            same = {"headers": request.headers, "stream": request.stream, "extensions": request.extensions}
            built = self.httpx.Request(request.method, url, **same)
        # The payment goes on a copy, so a client that follows a redirect cannot carry it elsewhere.
        if send.payment:
            built.headers["payment-signature"] = send.payment
        if send.is_copy:
            built.headers["meterline-copy"] = "1"
        if send.is_stream:
            built.headers["accept-encoding"] = "identity"
        return built

    def _silence(self, request: httpx2.Request, send: Send) -> Silence:
        return Silence(send, request, self.httpx.ReadError("the request has reached an instance that hangs"))

    def _refusal(self, request: httpx2.Request, error: PaymentError) -> Any:
        message = rpc_request(request.content)
        body = rpc_error(message, error) if message else error.to_json()
        # That call was paid for, and the provider lost its answer. Clients try again after a 502.
        return self.httpx.Response(502 if error.code == "meterline_closed" else 402, json=body)

    def _failure(self, error: Exception) -> Reply:
        is_unsent = isinstance(error, self.httpx.ConnectError | self.httpx.ConnectTimeout | self.httpx.PoolTimeout)
        is_timeout = isinstance(error, self.httpx.TimeoutException) and not is_unsent
        return Reply(error=error, is_unsent=is_unsent, is_timeout=is_timeout)

    def check_end(self, request: httpx2.Request, response: httpx2.Response) -> None:
        """Raises if only the end of its connection has ended a paid answer, which a crash would do too."""
        is_framed = "content-length" in response.headers or "transfer-encoding" in response.headers
        is_all_head = request.method == "HEAD" or response.status_code == 204 or response.is_redirect
        is_http_1 = response.extensions.get("http_version", b"").startswith(b"HTTP/1")
        # A message of JSON-RPC shows by itself whether it is whole.
        if is_http_1 and not (is_framed or is_all_head or rpc_request(request.content)):
            raise self.httpx.RemoteProtocolError("the answer ended with its connection, so it may not be whole")

    def _reread(self, response: httpx2.Response, raw: bytes) -> Any:
        """The same response, unread, with its body in memory."""
        same = {"headers": response.headers, "extensions": response.extensions}
        return self.httpx.Response(response.status_code, stream=self.httpx.ByteStream(raw), **same)

    def _with_body(self, response: httpx2.Response, body: object) -> Any:
        headers = without(response.headers, b"content-encoding", b"content-length")
        return self.httpx.Response(response.status_code, headers=headers, stream=body, extensions=response.extensions)

    def _with_answer(self, response: httpx2.Response, body: Any) -> Any:
        if is_compressed_on_the_way(response):
            return self._with_body(response, body)
        response.stream = body
        return response


class PayingTransport(TransportBase, httpx2.BaseTransport):
    """Pays from `wallet` for what `inner` fetches."""

    def __init__(
        self, wallet: Wallet, inner: httpx2.BaseTransport | None = None, offers: OfferCache | None = None
    ) -> None:
        super().__init__(wallet, offers)
        self._inner = inner or _Network()

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        return self.pay_for(request)

    def pay_for(self, request: httpx2.Request, approved: Terms | None = None) -> httpx2.Response:
        request.read()
        call = self._begin(request, approved)
        stop_watching = self._watch(call, request)
        try:
            response = self.run(call.start(), request)
        except PaymentError as error:
            response = self._refusal(request, error)
        except (self.httpx.TimeoutException, KeyboardInterrupt):
            self.leave(call, request)
            raise
        finally:
            if not call.is_metered_stream:
                stop_watching()
        self._end(request, call, response)
        if call.is_metered_stream:
            response = self._with_body(response, _Stream(self, call, request, response, stop_watching))
        elif call.is_paid_answer:
            response = self._with_answer(response, _Answer(self, call, request, response))
        return response

    def _watch(self, call: Call, request: httpx2.Request) -> Callable[[], object]:
        """Watches for a hop that holds a stream back, until the result is called."""

        def watch() -> None:
            # Its client may be closed meanwhile.
            with suppress(Exception):
                while (pause_s := call.time_to_silence()) is not None and not is_over.wait(pause_s):
                    self.run(call.pay_ahead(), request).close()

        if call.time_to_silence() is None:
            return lambda: None
        is_over = threading.Event()
        threading.Thread(target=copy_context().run, args=[watch], name="meterline", daemon=True).start()
        return is_over.set

    def leave(self, call: Call, request: httpx2.Request) -> None:
        def send(report: Flow[None]) -> None:
            # Its client may be closed meanwhile.
            with suppress(Exception):
                self.run(report, request).close()

        if report := call.leave():
            (thread := threading.Thread(target=send, args=[report], name="meterline", daemon=True)).start()
            thread.join(TIME_TO_LEAVE_S)

    def run(self, flow: Flow[Any], request: httpx2.Request) -> httpx2.Response:
        """Makes the requests that a flow asks for, and returns the last response."""
        response, reply = httpx2.Response(502), Reply()
        with closing(flow):
            try:
                step = next(flow)
                while True:
                    response.close()
                    if isinstance(step, Send):
                        response, reply = self._exchange(request, step)
                    else:
                        time.sleep(step)
                    step = flow.send(reply)
            except StopIteration:
                return response
            except AnswerTimeout as error:
                response.close()
                raise self.httpx.ReadTimeout(str(error)) from None
            except BaseException:
                response.close()
                raise

    def _exchange(self, request: httpx2.Request, send: Send) -> Exchanged:
        def fetch_head(send: Send) -> Exchanged:
            try:
                response = self._inner.handle_request(self._build(request, send))
            except self.httpx.TransportError as error:
                return httpx2.Response(502), self._failure(error)
            return response, Reply(response.status_code, response.headers)

        silence = self._silence(request, send)
        response, reply = watch(silence, fetch_head) if silence.is_watched else fetch_head(send)
        try:
            if is_kept(response):
                response = self._reread(response, b"".join(response.iter_raw()))
            if not reply.names_terms:
                return response, reply
            body = bytearray()
            for chunk in response.iter_bytes():
                body += chunk
                if len(body) > MAX_OFFER_BYTES:
                    break
            return response, Reply(reply.status, reply.headers, bytes(body))
        except self.httpx.TransportError as error:
            return httpx2.Response(502), self._failure(error)

    def close(self) -> None:
        self._inner.close()


class _Answer(httpx2.SyncByteStream):
    """A paid answer's body. If it breaks off it is fetched again, and if that fails its call is told."""

    def __init__(self, transport: PayingTransport, call: Call, request: httpx2.Request, response: Any) -> None:
        self._transport = transport
        self._call = call
        self._request = request
        self._response = response
        self._body = response.stream
        self._decodes = is_compressed_on_the_way(response)

    def __iter__(self) -> Iterator[bytes]:
        try:
            for chunk in self._rest(AnswerProgress()):
                self._call.note_body(chunk)
                yield chunk
        except Exception as error:
            self._call.note_unanswered()
            if not isinstance(error, httpx2.TimeoutException):
                self._call.note_end()
            raise
        self._call.note_end()

    def _rest(self, progress: AnswerProgress) -> Iterator[bytes]:
        try:
            for chunk in self._response.iter_bytes() if self._decodes else self._body:
                yield progress.new_part(chunk)
                if progress.differs:
                    return
            self._transport.check_end(self._request, self._response)
        except httpx2.TransportError as error:
            if isinstance(error, httpx2.TimeoutException) or not progress.restart():
                raise
            self._body.close()
            with suppress(PaymentError):
                self._response = self._transport.run(self._call.fetch_again(), self._request)
                self._body = self._response.stream
                yield from self._rest(progress)
                if progress.is_level:
                    return
            raise

    def close(self) -> None:
        self._body.close()
        self._transport.leave(self._call, self._request)


class _Stream(httpx2.SyncByteStream):
    """A model's stream. It pays on another thread, so that reading goes on meanwhile."""

    def __init__(
        self,
        transport: PayingTransport,
        call: Call,
        request: httpx2.Request,
        response: httpx2.Response,
        stop_watching: Callable[[], object],
    ) -> None:
        self._stop_watching = stop_watching
        self._transport = transport
        self._call = call
        self._request = request
        self._response = response
        self._reader = StreamReader(call)
        call.hand_over(self)
        self._payment: threading.Thread | None = None

    def __iter__(self) -> Iterator[bytes]:
        try:
            self._call.note_reading(True)
            for event in self._read_ahead():
                self._call.note_reading(False)
                yield event
                self._call.note_reading(True)
        except PaymentError as error:
            self.close()
            yield error_event(error)
            raise httpx2.ReadError(str(error)) from error

    def _read_ahead(self) -> Iterator[bytes]:
        events, backlog = self._events(), Backlog()
        while True:
            while backlog.wants_more():
                try:
                    backlog.add(next(events, None))
                except PaymentError as error:
                    backlog.add(error)
            if (event := backlog.take()) is None:
                return
            yield event
            backlog.note_read()

    def _events(self) -> Iterator[bytes]:
        try:
            for chunk in self._response.iter_bytes():
                self._call.note_bytes()
                for event in self._reader.feed(chunk):
                    if not isinstance(event, Need):
                        yield event
                        continue
                    # One payment at a time, so that a provider cannot fill our memory with needs.
                    if not self._finish_payment():
                        raise PaymentError("bad_response", SLOW_PAYMENT)
                    # A site can keep this thread for ever, so it must not keep the program from ending.
                    self._payment = threading.Thread(target=self._pay, args=[event], name="meterline", daemon=True)
                    self._payment.start()
        except httpx2.RequestError as error:
            if isinstance(error, httpx2.TimeoutException):
                self._payment = None
            self._reader.finish(repr(error))
        self._reader.finish()

    def _pay(self, need: Need) -> None:
        # The call remembers a failure, and the reader reports it after the output that was paid for.
        with suppress(PaymentError, httpx2.RequestError):
            self._transport.run(self._call.top_up(need), self._request).close()

    def _finish_payment(self) -> bool:
        """Returns whether the payment under way, if any, has ended in time. It is waited for only once."""
        payment, self._payment = self._payment, None
        if payment:
            payment.join(payment_wait_s(self._call))
        return not (payment and payment.is_alive())

    def close(self) -> None:
        self._stop_watching()
        self._call.close()
        self._response.close()
        # This waits for a payment under way, so that `on_payment` has been told of it.
        self._finish_payment()


def without(headers: httpx2.Headers, *names: bytes) -> list[tuple[bytes, bytes]]:
    """They stay bytes, since httpx takes no text but ASCII."""
    return [(name, value) for name, value in headers.raw if name.lower() not in names]


def payment_wait_s(call: Call) -> float:
    return PAYMENT_WAIT_S if call.is_closed else 2 * PAYMENT_WAIT_S


def is_compressed_on_the_way(response: httpx2.Response) -> bool:
    """A load balancer compresses each copy in other blocks, so such copies are compared once they are decoded."""
    return response.headers.get("content-encoding") in ("gzip", "deflate") and "content-length" not in response.headers


def is_kept(response: httpx2.Response) -> bool:
    """Whether this is the reply to an order, with an unread body that a retry could fetch again.

    It is read whole before it is passed on. One of unknown length is not, since it may be a feed.
    """
    length = None if "transfer-encoding" in response.headers else whole(response.headers.get("content-length"))
    is_small = length is not None and length <= MAX_KEPT_BYTES
    return is_small and "payment-response" in response.headers and not response.is_stream_consumed


def _origin(request: httpx2.Request) -> str:
    return f"{request.url.scheme}://{request.url.netloc.decode()}"
