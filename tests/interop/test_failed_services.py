"""A service behind a facilitator fails after its settlement."""

import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from itertools import count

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


class Failing:
    """A service of its own, whose work may take 4 s."""

    def __init__(self, world, account, kind="express"):
        self.world, self.account, port = world, account, reserve_port()
        command = "node", "--expose-gc", HERE / f"servers/{kind}.js", world.facilitators[0], world.upstream, port, "4"
        service = world.spawn(f"failing-{port}", *command)
        self.url, self.close = service.url, service.stop

    def payment(self, *amounts, **order):
        origin, terms = self.world.servers["express"][0], self.world.terms(f"{self.url}/work")
        return encode(self.world.payment(self.account, origin, terms, *amounts, **order))

    def send(self, how, *amounts, **order):
        return self.world.get(f"{self.url}/work?fails={how}", self.payment(*amounts, **order))

    def credit(self, *lost):
        return int(decode(self.send("", 0, 0, unanswered=lost).headers["payment-response"])["extra"]["credit"])

    def fetch_receipt(self, call, total):
        """No reply has held the receipt for this call's voucher. A later order gets it, and pays nothing more."""
        seqs = count(2)

        def has_receipt():
            self.send("", total, call=call, seq=next(seqs))
            return self.world.receipts.spent(self.account) == total

        # It is left out unless the hub answers within a second.
        until(has_receipt, "the receipt")
        assert self.world.charged(self.account) == total


def test_a_failure_that_express_keeps_from_its_middleware_is_not_charged(world, account):
    with closing(Failing(world, account)) as service:
        assert service.send("head", PRICE).status_code == 503
        until(lambda: service.credit() == PRICE, "the credit")
        with pytest.raises(httpx.TransportError):
            service.send("pipeline", PRICE, call=(call := new_call_id()))
        until(lambda: service.credit(call) == PRICE, "the credit")


@pytest.mark.parametrize("how", ["pipeline", "destroy", "silently"])
def test_a_handler_that_fails_after_its_payer_has_left_is_not_charged(world, account, tag, how):
    with closing(Failing(world, account)) as service:
        headers = {"payment-signature": service.payment(PRICE, call=(call := new_call_id()))}
        with closing(HTTPConnection(service.url.removeprefix("http://"))) as link:
            link.request("GET", f"/work?fails={how}&late=1&tag={tag}", headers=headers)
            until(lambda: world.work(tag)["calls"], "the work")
        until(lambda: service.credit(call) == PRICE, "the credit")
        service.fetch_receipt(call, PRICE)


def test_a_handler_that_throws_after_its_answer_spoils_neither_that_nor_its_service(world, account):
    with closing(Failing(world, account)) as service:
        for calls, how in enumerate(["afterwards", "afterwards&once=1", "afterwards"], 1):
            answer = service.send(how, calls * PRICE)
            assert (answer.status_code, answer.reason_phrase, answer.text) == (200, "OK", "work")
            assert "content-security-policy" not in answer.headers and "payment-response" in answer.headers
        assert service.credit() == 0


def test_the_first_of_two_answers_decides_the_charge(world, account):
    with closing(Failing(world, account)) as service:
        for first, second, credit in (404, 200, PRICE), (200, 500, 0):
            answer = service.send(f"&statuses={first},{second}", PRICE)
            assert (answer.status_code, answer.text) == (first, str(first))
            assert within(30, lambda credit=credit: service.credit() == credit)


def test_a_body_that_fails_behind_hono_is_not_charged(world, account):
    with closing(Failing(world, account, "hono")) as service:
        served, lost = new_call_id(), new_call_id()
        assert service.send("", PRICE, call=served).text == "work"
        assert service.send("body", 2 * PRICE, call=lost).status_code == 402
        until(lambda: service.credit(served, lost) == PRICE, "the credit of one call")
        service.fetch_receipt(lost, 2 * PRICE)
