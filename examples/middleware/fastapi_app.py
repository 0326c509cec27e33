"""A FastAPI service that charges through the official x402 middleware. README.md says how to run it."""

import os

import uvicorn
from fastapi import FastAPI, Response
from starlette.routing import Match
from x402 import x402ResourceServer
from x402.http import FacilitatorConfig, HTTPFacilitatorClient, PaymentOption, RouteConfig
from x402.http.middleware.fastapi import PaymentMiddlewareASGI

from meterline.x402 import ANY_LEDGER, Facilitator, ServerScheme

# The facilitator knows which ledger and which provider this is.
facilitator = Facilitator(
    HTTPFacilitatorClient(FacilitatorConfig(url=os.getenv("FACILITATOR", "http://127.0.0.1:8403")))
)
[kind] = facilitator.get_supported().kinds
price = PaymentOption(scheme=kind.scheme, network=kind.network, pay_to=kind.extra["payTo"], price="$0.00025")

app = FastAPI()
server = x402ResourceServer(facilitator).register(ANY_LEDGER, ServerScheme())
# The route names no method, since HEAD may run the handler too.
app.add_middleware(PaymentMiddlewareASGI, routes={"/search": RouteConfig(accepts=price)}, server=server)


@app.middleware("http")
async def refuse_what_has_no_handler(request, call_next):
    """This runs first. The payment middleware would charge for /Search or /search/, which FastAPI does not serve."""
    if not any(route.matches(request.scope)[0] == Match.FULL for route in app.routes):
        return Response(status_code=404)
    return await call_next(request)


@app.get("/search")
def search(q: str = ""):
    return {"asked": q}


uvicorn.run(app, host="127.0.0.1", port=int(os.getenv("PORT", "8404")))
