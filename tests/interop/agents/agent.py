"""An agent on the stock Python clients. Its argument says how it pays: x402, blocking or async.

Each line of input is a job: a new `wallet`, or plain `requests` and model `calls` to make all at once. Its list
`lose` says what to lose of each payment in turn: the "request", the "answer", the answer behind a "proxy", or nothing.
A number there is the status with which a proxy turns that payment away. An order that only asks what is needed is
no payment.
Each line of output has the `results`, the wallet's `spent`, the `payments` that its callback saw, and every HTTP
exchange beneath the SDK.
"""

import asyncio
import json
import math
import sys
from concurrent.futures import ThreadPoolExecutor

import httpx
import httpx2
from clients import ask, ask_async
from x402 import x402Client
from x402.http.clients import x402_httpx_transport

from meterline import AsyncPayingTransport, PayingTransport, Wallet
from meterline.messages import decode_header
from meterline.transport import LIMITS, TIMEOUT
from meterline.x402 import ANY_LEDGER, ClientScheme

KIND = sys.argv[1]
HTTP = httpx if KIND == "x402" else httpx2
exchanges = []
losses = []
payments = []


class Tap:
    def __init__(self, inner):
        self.inner = inner
        self.total = 0

    def handle_request(self, request):
        exchange = self.begin(request)
        return turn_away(exchange) or self.end(exchange, self.inner.handle_request(request))

    async def handle_async_request(self, request):
        exchange = self.begin(request)
        return turn_away(exchange) or self.end(exchange, await self.inner.handle_async_request(request))

    def begin(self, request):
        paid = "payment-signature" in request.headers
        payload = decode_header(request.headers.get("payment-signature")).get("payload")
        is_due = losses and paid and int(payload["voucher"]["total"]) > self.total
        exchanges.append(exchange := {"paid": paid, "lost": losses.pop(0) if is_due else None})
        if exchange["lost"] == "request":
            raise HTTP.WriteError("the request was lost")
        return exchange

    def end(self, exchange, response):
        exchange["settlement"] = response.headers.get("payment-response")
        if exchange["lost"] == "answer":
            raise HTTP.ReadError("the answer was lost")
        if exchange["lost"] == "proxy":
            return HTTP.Response(502)
        self.total = int(decode_header(exchange["settlement"]).get("extra", {}).get("total", self.total))
        return response


def turn_away(exchange):
    return isinstance(exchange["lost"], int) and HTTP.Response(exchange["lost"])


def connect(wallet):
    if KIND == "x402":
        scheme = ClientScheme(wallet)
        x402 = x402Client().register(ANY_LEDGER, scheme)
        transport = x402_httpx_transport(x402, scheme.transport(Tap(httpx.AsyncHTTPTransport())))
        return httpx.AsyncClient(transport=transport, timeout=60)
    if KIND == "blocking":
        transport = PayingTransport(wallet, Tap(httpx2.HTTPTransport(limits=LIMITS)))
        return httpx2.Client(transport=transport, timeout=TIMEOUT)
    transport = AsyncPayingTransport(wallet, Tap(httpx2.AsyncHTTPTransport(limits=LIMITS)))
    return httpx2.AsyncClient(transport=transport, timeout=TIMEOUT)


def open_wallet(key, approve_up_to=math.inf, **options):
    return Wallet.from_key_file(
        key,
        approve=lambda payment: payment.amount <= approve_up_to,
        on_payment=lambda payment: payments.append(vars(payment)),
        **options,
    )


async def request(client, url, body=None):
    def send():
        return client.request("POST" if body else "GET", url, json=body)

    try:
        response = await (asyncio.to_thread(send) if KIND == "blocking" else send())
    except Exception as error:
        return {"text": "", "error": str(error) or repr(error)}
    settlement = response.headers.get("payment-response")
    return {"status": response.status_code, "text": response.text, "settlement": settlement}


async def call(client, **options):
    pieces = []
    try:
        if KIND == "blocking":
            await asyncio.to_thread(pieces.extend, ask(client, **options))
        else:
            async for piece in ask_async(client, **options):
                pieces.append(piece)
    except Exception as error:
        return {"text": "".join(pieces), "error": describe(error)}
    return {"text": "".join(pieces)}


def describe(error):
    """OpenAI's errors have our code as an attribute, and Anthropic's have it in their body."""
    return f"{getattr(error, 'code', None)}: {error} {getattr(error, 'body', '')}"


async def main():
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(64))
    while line := await asyncio.to_thread(sys.stdin.readline):
        job = json.loads(line)
        exchanges.clear()
        payments.clear()
        losses[:] = job.get("lose", [])
        if options := job.get("wallet"):
            wallet = open_wallet(**options)
            client = connect(wallet)
        tasks = [request(client, **options) for options in job.get("requests", [])]
        tasks += [call(client, **options) for options in job.get("calls", [])]
        results = await asyncio.gather(*tasks)
        answer = {"results": results, "exchanges": exchanges, "payments": payments, "spent": wallet.spent}
        print(json.dumps(answer), flush=True)


asyncio.run(main())
