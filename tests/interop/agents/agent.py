"""An agent on the official Python clients. Its argument says which: x402, openai or async-openai.

Each line of input is a job: a new `wallet`, or `gets` and `streams` to do all at once. Its list `lose`
says what to lose of each payment in turn: the "request", the "answer" or nothing. Each line of output
has the `results`, the wallet's `spent`, and every HTTP exchange as seen beneath the SDK.
"""

import asyncio
import json
import sys
from concurrent.futures import ThreadPoolExecutor

import httpx
import httpx2
import openai
from x402 import x402Client
from x402.http.clients import x402_httpx_transport

from meterline import AsyncPayingTransport, PayingTransport, Wallet
from meterline.transport import LIMITS, TIMEOUT
from meterline.x402 import ANY_LEDGER, ClientScheme

KIND = sys.argv[1]
exchanges, losses = [], []


class Tap:
    def __init__(self, inner):
        self.inner = inner

    def handle_request(self, request):
        exchange = self.begin(request)
        return self.end(exchange, self.inner.handle_request(request))

    async def handle_async_request(self, request):
        exchange = self.begin(request)
        return self.end(exchange, await self.inner.handle_async_request(request))

    def begin(self, request):
        paid = "payment-signature" in request.headers
        exchanges.append(exchange := {"paid": paid, "lost": losses.pop(0) if paid and losses else None})
        if exchange["lost"] == "request":
            raise httpx2.ConnectError("the request was lost")
        return exchange

    def end(self, exchange, response):
        exchange["settlement"] = response.headers.get("payment-response")
        if exchange["lost"] == "answer":
            raise httpx2.ReadError("the answer was lost")
        return response


def connect(wallet):
    if KIND == "x402":
        x402 = x402Client().register(ANY_LEDGER, ClientScheme(wallet))
        return httpx.AsyncClient(transport=x402_httpx_transport(x402, Tap(httpx.AsyncHTTPTransport())), timeout=60)
    if KIND == "openai":
        transport = PayingTransport(wallet, Tap(httpx2.HTTPTransport(limits=LIMITS)))
        return httpx2.Client(transport=transport, timeout=TIMEOUT)
    transport = AsyncPayingTransport(wallet, Tap(httpx2.AsyncHTTPTransport(limits=LIMITS)))
    return httpx2.AsyncClient(transport=transport, timeout=TIMEOUT)


async def get(client, url):
    try:
        response = await (asyncio.to_thread(client.get, url) if KIND == "openai" else client.get(url))
    except Exception as error:
        return {"text": "", "error": str(error) or repr(error)}
    settlement = response.headers.get("payment-response")
    return {"status": response.status_code, "text": response.text, "settlement": settlement}


async def stream(client, url, **options):
    pieces = []
    settings = {"base_url": f"{url}/v1", "api_key": "unused", "http_client": client}

    def read():
        for chunk in openai.OpenAI(**settings).chat.completions.create(**options, messages=[], stream=True):
            pieces.append(chunk.choices[0].delta.content or "")

    async def read_async():
        completions = openai.AsyncOpenAI(**settings).chat.completions
        async for chunk in await completions.create(**options, messages=[], stream=True):
            pieces.append(chunk.choices[0].delta.content or "")

    try:
        await (asyncio.to_thread(read) if KIND == "openai" else read_async())
    except openai.APIError as error:
        return {"text": "".join(pieces), "error": f"{error.code}: {error.message}"}
    return {"text": "".join(pieces)}


async def main():
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    while line := await asyncio.to_thread(sys.stdin.readline):
        job = json.loads(line)
        exchanges.clear()
        losses[:] = job.get("lose", [])
        if options := job.get("wallet"):
            wallet = Wallet.from_key_file(options.pop("key"), **options)
            client = connect(wallet)
        calls = [get(client, url) for url in job.get("gets", [])]
        calls += [stream(client, **options) for options in job.get("streams", [])]
        results = await asyncio.gather(*calls)
        print(json.dumps({"results": results, "exchanges": exchanges, "spent": wallet.spent}), flush=True)


asyncio.run(main())
