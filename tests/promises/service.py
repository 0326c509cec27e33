"""A provider's own service, which charges through the official x402 middleware and a facilitator.

Like the API behind the gateways, it notes each piece of work before it does it.
Usage: python service.py FACILITATOR_URL --http ADDRESS
"""

import json
import sys
from base64 import b64decode

import uvicorn
from fastapi import FastAPI, Request
from fastapi.responses import PlainTextResponse
from meterline.x402 import ANY_LEDGER, Facilitator, ServerScheme
from x402 import x402ResourceServer
from x402.http import FacilitatorConfig, HTTPFacilitatorClient, PaymentOption, RouteConfig
from x402.http.middleware.fastapi import PaymentMiddlewareASGI

from record import note

PRICES = {"/work": "$0.00025", "/probe": "$0.000001"}


async def work(request: Request, id: str):
    payment = json.loads(b64decode(request.headers["payment-signature"]))
    note("work", call=id, account=payment["payload"]["voucher"]["account"], instance="facilitator")
    return PlainTextResponse(id)


_, url, _, address = sys.argv
facilitator = Facilitator(HTTPFacilitatorClient(FacilitatorConfig(url=url)))
[kind] = facilitator.get_supported().kinds
app, routes = FastAPI(), {}
app.get("/readyz")(lambda: "ready")
for path, price in PRICES.items():
    app.get(path)(work)
    option = PaymentOption(scheme=kind.scheme, network=kind.network, pay_to=kind.extra["payTo"], price=price)
    routes[f"GET {path}"] = RouteConfig(accepts=option)
server = x402ResourceServer(facilitator).register(ANY_LEDGER, ServerScheme())
app.add_middleware(PaymentMiddlewareASGI, routes=routes, server=server)
host, port = address.split(":")
# It closes no idle connection, since a call that met one as it closed would fail by no fault of Meterline's.
uvicorn.run(app, host=host, port=int(port), access_log=False, timeout_keep_alive=3600)
