"""How long a call keeps asking, and how often."""

import time

import httpx2
import pytest

from meterline import PayingTransport, Signer, Wallet
from meterline.messages import encode_header

TERMS = {"scheme": "batch-settlement", "network": f"mline:{'0' * 16}", "asset": "meterline", "payTo": "0"}
PAID, RUNNING = {"success": True}, {"success": False, "errorReason": "meterline_running"}


@pytest.fixture
def buy(monkeypatch):
    """`settle` gives the settlement for a time since the start, or None for a load balancer's error."""
    pauses = []
    monkeypatch.setattr(time, "sleep", pauses.append)
    monkeypatch.setattr(time, "monotonic", lambda: 1 + sum(pauses))

    def buy(settle):
        def answer(request):
            if "payment-signature" not in request.headers:
                required = encode_header({"accepts": [{**TERMS, "amount": "5"}]})
                return httpx2.Response(402, headers={"payment-required": required})
            if not (settlement := settle(sum(pauses))):
                return httpx2.Response(502)
            return httpx2.Response(200, headers={"payment-response": encode_header(settlement)})

        wallet = Wallet(Signer(bytes(32), "0/0"), per_run=100, per_call=10)
        with httpx2.Client(transport=PayingTransport(wallet, httpx2.MockTransport(answer)), timeout=600) as client:
            return client.get("http://localhost").status_code, pauses

    return buy


def test_each_outage_of_a_long_call_has_its_own_minute(buy):
    assert buy(lambda now: None if now < 4 or 68 < now < 72 else RUNNING if now < 80 else PAID)[0] == 200


def test_a_call_that_is_next_in_the_queue_asks_often_however_long_it_has_waited(buy):
    extra = {"total": "0", "standing": "0", "credit": "0", "need": "15", "ahead": "10"}
    short = {"success": False, "errorReason": "meterline_short", "extra": extra}
    status, pauses = buy(lambda now: short if now < 20 else PAID)
    assert (status, max(pauses)) == (200, 0.04)


@pytest.mark.parametrize("method, status", [("tools/list", 200), ("tools/call", 502)])
def test_a_lost_listing_is_repeated_and_no_other_free_request_is(method, status):
    statuses = iter([502, 200])
    network = httpx2.MockTransport(lambda _: httpx2.Response(next(statuses)))
    with httpx2.Client(transport=PayingTransport(Wallet(Signer(bytes(32), "0/0"), per_run=1), network)) as client:
        assert client.post("http://localhost", json={"jsonrpc": "2.0", "id": 1, "method": method}).status_code == status
