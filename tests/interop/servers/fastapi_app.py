"""The stock FastAPI middleware in front of the upstream's /work. Arguments: facilitator, upstream, port, and
perhaps the seconds that its work may take."""

import asyncio
import signal
import socket
import sys

import httpx
import uvicorn
from fastapi import FastAPI, Request, Response
from x402 import x402ResourceServer
from x402.http import FacilitatorConfig, HTTPFacilitatorClient, PaymentOption, RouteConfig
from x402.http.middleware.fastapi import PaymentMiddlewareASGI

from meterline.x402 import ANY_LEDGER, Facilitator, ServerScheme

facilitator = Facilitator(HTTPFacilitatorClient(FacilitatorConfig(url=sys.argv[1])))
upstream = httpx.AsyncClient(base_url=sys.argv[2], timeout=60)
[kind] = facilitator.get_supported().kinds
seconds = int((sys.argv[4:] or [300])[0])
price = PaymentOption(
    scheme=kind.scheme, network=kind.network, pay_to=kind.extra["payTo"], price="$0.00025", max_timeout_seconds=seconds
)

app = FastAPI()
server = x402ResourceServer(facilitator).register(ANY_LEDGER, ServerScheme())
app.add_middleware(PaymentMiddlewareASGI, routes={"GET /work": RouteConfig(accepts=price)}, server=server)


@app.get("/work")
async def work(request: Request) -> Response:
    if "dies" in request.query_params:
        await asyncio.sleep(int(request.query_params["dies"]))
        signal.raise_signal(signal.SIGKILL)
    done = await upstream.get(f"/work?{request.url.query}")
    return Response(done.content, done.status_code)


listener = socket.create_server(("127.0.0.1", int(sys.argv[3])))
# Asyncio sets this only on sockets of its own making. Without it, a body waits 40 ms behind its head.
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
print(f"listening on http://127.0.0.1:{listener.getsockname()[1]}", flush=True)
uvicorn.Server(uvicorn.Config(app, log_level="warning", timeout_keep_alive=600)).run([listener])
