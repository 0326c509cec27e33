"""Behind deploy/nginx.conf, an instance that cannot sell keeps no call from those that can."""

import signal
import socket
import time
from contextlib import suppress
from threading import Event

import httpx2
import pytest

from callers import ORIGIN, Facilitator, Signer, told
from fleet import PRICE, require, until
from gateways import Api
from meterline import PaymentError, Wallet, paying_client
from proxies import Delay, MutesSome, Pooler, Proxy
from web import get, serve


def start_three(fleet, shop, kind=Proxy):
    """Returns the balancer's origin, and the first instance's link to the store."""
    fleet.launch()
    origin, link = shop.nginx(3), kind(address := fleet.address(), shop.database.address)
    settings = f'origins = ["{origin}"]'
    shop.start(0, settings, shop.database.url().replace(shop.database.address, address))
    shop.start(1, settings), shop.start(2, settings)
    shop.sell(origin, 1)
    until("all to be ready", lambda: all(shop.readiness(n)[0] == 200 for n in range(3)))
    return origin, link


@pytest.mark.parametrize("fault", ["no store", "paused"])
def test_no_request_goes_to_an_instance_that_cannot_sell(fleet, shop, trigger, fault):
    """Trigger: one of three instances loses its store's answers, or is paused. The payer never retries."""
    origin, link = start_three(fleet, shop)
    signer = shop.signer(origin)
    if trigger and fault == "paused":
        shop.kill(0, how=signal.SIGSTOP)
    elif trigger:
        link.mutes_after = 0
        until("the outage", lambda: "cannot use its store" in shop.readiness(0)[1])
    for total in range(2, 11):
        assert fleet.get(f"{origin}/work", signer.header(total * PRICE), timeout=10) == (200, "work")


def test_while_no_instance_has_a_store_payers_are_told_so_and_must_connect_again(fleet, shop):
    origin, _ = start_three(fleet, shop)
    shop.database.kill()
    until("the outage", lambda: all("cannot use its store" in shop.readiness(n)[1] for n in range(3)))
    assert shop.metrics(1)["till_store_down"] == 1
    shop.kill(0, how=signal.SIGSTOP)
    payment = shop.signer(origin).header(2 * PRICE)
    for _ in range(3):
        status, body = fleet.get(f"{origin}/work", payment, timeout=10)
        assert status == 503 and "meterline_busy" in body
    assert get(f"http://{fleet.host}:8403/.meterline-ready").status == 503
    with socket.create_connection((fleet.host, 8403), timeout=10) as kept:
        kept.sendall(b"GET /work HTTP/1.1\r\nhost: a\r\npayment-signature: %s\r\n\r\n" % payment)
        assert b"meterline_busy" in kept.makefile("rb").read()


def test_a_request_passes_over_an_instance_that_ends_during_its_upload(fleet, shop):
    origin, _ = start_three(fleet, shop)
    host, port = origin.removeprefix("http://").split(":")
    uploads = [socket.create_connection((host, int(port)), timeout=30).makefile("rwb", 0) for _ in range(3)]
    for upload in uploads:
        upload.write(b"GET /work HTTP/1.1\r\nhost: a\r\ncontent-length: 1\r\nexpect: 100-continue\r\n\r\n")
        assert b" 100 " in upload.readline() + upload.readline()
    shop.kill(0, 1)
    for upload in uploads:
        with upload:
            upload.write(b"x")
            assert b" 402 " in upload.readline()


def test_a_connection_that_falls_silent_holds_no_call_for_10_s(fleet, shop, trigger):
    """Trigger: one instance's connections to the database stall, although new ones work."""
    origin, link = start_three(fleet, shop, Delay)
    http = paying_client(Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**6))
    if trigger:
        link.stall()
    for _ in range(3):
        began = time.monotonic()
        assert http.get(f"{origin}/work").text == "work"
        assert time.monotonic() - began < 10


def test_a_silent_connection_to_a_pooler_holds_no_call_for_10_s(fleet, shop):
    fleet.launch()
    link = Pooler(address := fleet.address(), shop.database.address)
    gate = shop.start(0, "", shop.database.url().replace(shop.database.address, address))
    http = client_of(fleet)
    assert http.get(f"{gate}/work").text == "work"
    link.stall()
    answer, took_s = timed(lambda: http.get(f"{gate}/work", timeout=60))
    assert answer.text == "work" and took_s < 10


def timed(call):
    began = time.monotonic()
    return call(), time.monotonic() - began


def client_of(fleet, payer="payer", account="0/0"):
    return paying_client(Wallet.from_key_file(fleet.folder / f"{payer}.key", account=account, per_run=10**6))


@pytest.mark.parametrize("lost", ["all answers", "the answers to vouchers"])
def test_an_instance_that_has_lost_one_hub_keeps_no_call_for_10_s(fleet, shop, trigger, lost):
    """Trigger: one of two instances hears nothing from hub 0. It stays ready, since it sells at hub 1."""
    fleet.launch(hubs=2)
    link, origin = fleet.proxy_hub(MutesSome), shop.nginx(2)
    fleet.do("deposit 100000 --hub 1 --key other.key")
    for n in range(2):
        shop.start(n, f'origins = ["{origin}"]')
    clients = client_of(fleet), client_of(fleet, "other", "1/0")
    for http in clients:
        assert [http.get(f"{origin}/work").text for _ in range(3)] == ["work"] * 3
    link.mutes_after = 0 if lost == "all answers" else 3
    link.muted = [fleet.processes[shop.names[0]]] * trigger
    for _ in range(6):
        answer, took = timed(lambda: clients[0].get(f"{origin}/work"))
        assert answer.text == "work" and took < 10
    assert shop.readiness(0)[0] == 200
    assert shop.books() == (12 * PRICE, 12 * PRICE)


@pytest.mark.xfail(reason="known bug: journal/bugs/stores/some-calls-are-not-handed-back.md")
@pytest.mark.parametrize("way", ["seq 0", "facilitator"])
def test_an_order_that_nobody_repeats_waits_no_10_s_for_a_lost_hub(fleet, shop, trigger, way):
    """Trigger: the instance, whose store is shared, hears nothing from the hub."""
    fleet.launch()
    link = fleet.proxy_hub()
    if way == "facilitator":
        facilitator = Facilitator(fleet, store=shop.database.url())
        signer = Signer(fleet, facilitator.terms, ORIGIN)
    else:
        gate = shop.start(0)

    def buy(calls):
        if way == "facilitator":
            return told(facilitator.settle(signer.payment(calls * PRICE, seq=1))) == "success"
        return shop.buy(gate, calls)[0] == 200

    require(buy(1))
    link.mutes_after = 0 if trigger else None
    assert timed(lambda: buy(2))[1] < 10


def test_finished_work_does_not_keep_its_payer_at_an_instance_with_no_store(fleet, shop):
    """The call's instance loses the store's link while the API works. The call is free or answered, and soon."""
    fleet.launch()
    origin, link = shop.nginx(2), Proxy(address := fleet.address(), shop.database.address)
    settings = f'origins = ["{origin}"]'
    shop.start(0, settings, shop.database.url().replace(shop.database.address, address)), shop.start(1, settings)
    shop.kill(1, how=signal.SIGSTOP)
    http, cut = client_of(fleet), []

    def on_work():
        link.mutes_after = 0
        shop.kill(1, how=signal.SIGCONT)
        cut.append(time.monotonic())

    fleet.api.on_work, is_served = on_work, False
    with suppress(PaymentError):
        is_served = http.get(f"{origin}/work").text == "work"
    assert time.monotonic() - cut[0] < 10
    assert shop.books()[1] == PRICE * is_served


def test_a_header_with_an_underscore_reaches_the_gateway(fleet, shop):
    """A plain server stands in for the gateway, and notes what it gets."""
    server = serve(Api, f"{fleet.host}:8402", seen=[], may_answer=Event())
    server.may_answer.set()
    with httpx2.Client(transport=httpx2.HTTPTransport(retries=8), timeout=60) as client:
        client.get(f"{shop.nginx(1)}/mcp", headers={"Mcp-Param-tenant_id": "7"})
    server.shutdown()
    assert server.seen[-1]["Mcp-Param-tenant_id"] == "7"


def test_no_answer_is_charged_whose_headers_nginx_drops(fleet, shop):
    class Verbose(Api):
        def do_GET(self):
            with suppress(OSError):
                self.send("work", **{f"x_{it}": "x" * 4000 for it in range(self.server.fields)})

    fleet.launch()
    origin, api, served = shop.nginx(1), shop.serve(Verbose), []
    shop.start(0, f'origins = ["{origin}"]')
    api.fields = 0
    shop.sell(origin, 1)
    for api.fields in 2, 15, 17, 24, 31, 40:
        answer = get(f"{origin}/work", shop.signer(origin).header((2 + len(served)) * PRICE))
        served += [api.fields] * (answer.status == 200 and answer.read() == b"work")
    assert served[:2] == [2, 15] and 40 not in served
    until("the last call's price to be credit", lambda: shop.credit(origin) == PRICE)
