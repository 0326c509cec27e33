"""A service behind a facilitator fails after its settlement."""

import sys
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from meterline import new_call_id
from processes import reserve_port, until
from receipts import decode, encode
from waits import within
from world import HERE, PRICE

SERVICES = {
    "express": ("node", HERE / "servers/express.js"),
    "fastapi": (sys.executable, HERE / "servers/fastapi_app.py"),
}


@pytest.mark.parametrize("kind", SERVICES)
def test_a_handlers_error_leaves_its_price_as_credit(world, account, tag, kind):
    origin = world.servers[kind][0]
    for status in 500, 404:
        url = f"{origin}/work?tag={tag}&status={status}"
        response = world.get(url, encode(world.payment(account, origin, world.terms(url), total=PRICE)))
        assert (response.status_code, decode(response.headers["payment-response"])["success"]) == (status, True)
        until(lambda: world.credit(account, f"{origin}/work") == PRICE, "the credit")


@pytest.mark.parametrize("kind", SERVICES)
def test_a_payer_takes_back_the_call_that_its_service_died_in_and_no_other(world, account, tag, kind):
    service = world.spawn(f"doomed-{kind}", *SERVICES[kind], world.facilitators[0], world.upstream, reserve_port(), "4")
    origin, terms = world.servers[kind][0], world.terms(f"{service.url}/work")
    served, slow, lost = (new_call_id() for _ in range(3))

    def buy(call, total, query):
        return world.get(f"{service.url}/work?{query}", encode(world.payment(account, origin, terms, total, call=call)))

    def disown(*calls):
        inquiry = world.payment(account, origin, world.terms(f"{origin}/work"), 0, 0, unanswered=calls)
        extra = decode(world.get(f"{origin}/work", encode(inquiry)).headers["payment-response"])["extra"]
        return len(extra.get("ended", [])), int(extra["credit"])

    assert buy(served, 3 * PRICE, f"tag={tag}served").text == "work"
    with ThreadPoolExecutor() as threads:
        threads.submit(buy, slow, 0, f"tag={tag}&together=2")
        until(lambda: world.work(tag)["calls"], "the work")
        # This is twice the time that the service has named.
        assert not within(8, lambda: disown(slow)[1] != PRICE)
        world.http.get(f"{world.upstream}/release?tag={tag}")
    with pytest.raises(httpx.TransportError):
        buy(lost, 0, "dies=5")
    until(lambda: disown(served, slow, lost) == (3, PRICE), "the credit of one call")


@pytest.mark.parametrize("kind", SERVICES)
def test_a_payment_that_no_confirmation_could_name_buys_nothing(world, account, tag, kind):
    url = f"{(origin := world.servers[kind][0])}/work?tag={tag}"
    payment = world.payment(account, origin, world.terms(url), total=PRICE)
    payment["payload"]["order"]["limit"] = f"{PRICE:0400}"
    assert (world.get(url, encode(payment)).status_code, world.work(tag)["calls"]) == (402, 0)


def test_a_failure_that_express_keeps_from_its_middleware_is_not_charged(world, account):
    service = world.spawn("failing", *SERVICES["express"], world.facilitators[0], world.upstream, reserve_port(), "4")
    origin, url, call = world.servers["express"][0], f"{service.url}/work", new_call_id()

    def send(how, *amounts, **order):
        payment = world.payment(account, origin, world.terms(url), *amounts, **order)
        return world.get(f"{url}?fails={how}", encode(payment))

    def credit():
        return int(decode(send("", 0, 0, unanswered=lost).headers["payment-response"])["extra"]["credit"])

    lost = []
    assert send("head", PRICE).status_code == 503
    until(lambda: credit() == PRICE, "the credit")
    with pytest.raises(httpx.TransportError):
        send("pipeline", PRICE, call=call)
    lost.append(call)
    until(lambda: credit() == PRICE, "the credit")
    service.stop()
