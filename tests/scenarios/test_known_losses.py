"""Open bugs by which a payer is left without its work, its credit or its receipt."""

import asyncio
from contextlib import suppress
from itertools import count

import httpx
import httpx2
import pytest
from fastapi import FastAPI, Response
from fastapi.responses import StreamingResponse
from fastapi.testclient import TestClient
from x402 import x402ResourceServer
from x402.http import FacilitatorConfig, HTTPFacilitatorClient, PaymentOption, RouteConfig
from x402.http.middleware.fastapi import PaymentMiddlewareASGI

from callers import ORIGIN, Facilitator, Signer
from fleet import FEE, PRICE, require, within
from gateways import CHAT, Gateway, settlement
from meterline import PayingTransport, Wallet, new_call_id
from meterline import x402 as plugin
from meterline.messages import decode_header
from test_stream_outages import MODEL, QUESTION

ROUTE = 'route = [{ path = "/work", per_request = %d }]'


@pytest.mark.xfail(reason="known bug: journal/bugs/gateways/stream-outlives-its-deposit.md")
def test_a_stream_that_its_deposit_covered_is_not_cut_short(fleet, trigger):
    """Trigger: the payer pays all that is left to another provider while the stream runs."""
    stream_and_spend(fleet, trigger, MODEL)


def test_a_stream_that_is_prepaid_outlives_its_deposit(fleet):
    stream_and_spend(fleet, True, MODEL.replace("max_output", "prepay_percent = 100, max_output"))


def stream_and_spend(fleet, trigger, model):
    fleet.launch()
    fleet.json(f"register --key other.key --payee {fleet.keys['other']}")
    gate = Gateway(fleet).start(model)
    gate.api.may_answer.clear()
    wallet, text = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5), ""
    with httpx2.Client(transport=PayingTransport(wallet), timeout=90) as client, suppress(httpx2.ReadError):
        with client.stream("POST", gate.url + CHAT, json=QUESTION) as stream:
            for part in stream.iter_text():
                if trigger and not text:
                    rest = 1_000_000 - fleet.spent()
                    fleet.run(f"pay {rest} --to 1 --key payer.key --provider-key other.key")
                gate.api.may_answer.set()
                text += part
    assert text.count("word") == 600, text[-400:]


def test_a_call_that_fails_behind_a_facilitator_is_not_charged(fleet, trigger):
    """Trigger: the handler answers 500, behind the official middleware."""
    buy_from_service(fleet, trigger, Response(status_code=500 if trigger else 200))


def test_a_call_whose_body_fails_behind_a_facilitator_is_not_charged(fleet, trigger):
    """Trigger: the body's generator raises."""
    buy_from_service(fleet, trigger, StreamingResponse(map(bytes.fromhex, ["no" if trigger else "00"])), 402 * trigger)


def test_a_handler_that_a_deadline_cancels_is_not_charged(fleet):
    limits = []

    async def late_body():
        limits[-1].reschedule(0)
        yield await asyncio.Future()

    def deadline(app):
        async def serve(scope, receive, send):
            try:
                async with asyncio.timeout(None) as limit:
                    limits.append(limit)
                    await app(scope, receive, send)
            except TimeoutError:
                await Response(status_code=500)(scope, receive, send)

        return serve

    buy_from_service(fleet, True, StreamingResponse(late_body()), 500, deadline)


@pytest.mark.parametrize("depth", [1, 3])
def test_a_body_that_fails_behind_an_inner_middleware_is_not_charged(fleet, trigger, depth):
    """Trigger: the body's generator raises."""
    body = StreamingResponse(map(bytes.fromhex, ["no" if trigger else "00"]))
    buy_from_service(fleet, trigger, body, 402 * trigger, inner=[lambda request, go_on: go_on(request)] * depth)


def test_an_answer_that_an_inner_middleware_gives_in_place_of_an_error_is_charged(fleet):
    async def fall_back(request, go_on):
        with pytest.raises(ValueError):
            await go_on(request)
        return Response("work")

    # FastAPI cannot encode this.
    buy_from_service(fleet, False, object(), 200, inner=[fall_back])


def buy_from_service(fleet, trigger, response, status=0, around=lambda app: app, inner=()):
    fleet.launch()
    facilitator = Facilitator(fleet)
    terms = facilitator.terms
    config = FacilitatorConfig(
        url=f"http://{fleet.host}:8403", http_client=httpx.AsyncClient(timeout=60, trust_env=False)
    )
    server = x402ResourceServer(plugin.Facilitator(HTTPFacilitatorClient(config)))
    price = PaymentOption(scheme=terms["scheme"], network=terms["network"], pay_to="0", price="$0.00025")
    app = FastAPI()
    app.get("/work")(lambda: response)
    for middleware in inner:
        app.middleware("http")(middleware)
    app.add_middleware(
        PaymentMiddlewareASGI,
        routes={"/work": RouteConfig(accepts=price)},
        server=server.register(plugin.ANY_LEDGER, plugin.ServerScheme()),
    )
    with TestClient(around(app), base_url=ORIGIN, raise_server_exceptions=False) as client:
        [offer] = decode_header(client.get("/work").headers["payment-required"])["accepts"]
        answer = client.get("/work", headers={"payment-signature": Signer(fleet, offer, ORIGIN).header(PRICE)})
        require(answer.status_code == (status or response.status_code), answer.text)
        assert within(5, lambda: facilitator.books() == (PRICE, 0 if trigger else PRICE)), facilitator.books()


@pytest.mark.parametrize("credit", [200_000, 90_000])
def test_unused_credit_goes_back_when_its_payer_asks(fleet, credit):
    """The gateway has only its default settings."""
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, step=PRICE + credit))
    before = fleet.balance("payer")
    said = fleet.run(f"refund --to {gate} --key payer.key --account 0/0")
    assert fleet.balance("payer") - before == credit - FEE, said


@pytest.mark.parametrize("process", ["the same", "another"])
def test_a_retry_gets_the_receipt_that_its_lost_reply_held(fleet, trigger, process):
    """Trigger: another call pays a higher total first."""
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % PRICE)
    signer, call, seqs = gate.signer("/work"), new_call_id(), count(1)

    def receipt():
        return settlement(gate.send("/work", signer.header(PRICE, call=call, seq=next(seqs))))["extra"].get("receipt")

    require(lost := receipt())
    if trigger:
        fleet.sell(gate.url, signer.header(2 * PRICE))
    if process == "another":
        fleet.kill("gate"), gate.start(ROUTE % PRICE)
    assert within(5, lambda: receipt() == lost)
