"""Answers that break off, streams that are left, and calls that credit pays for."""

import asyncio
import gc
import time
from io import BytesIO

import httpx2
import pytest
import requests
import urllib3
from x402 import x402ClientSync

from meterline import Signer, Wallet
from meterline.async_transport import AsyncPayingTransport
from meterline.messages import decode_header, encode_header
from meterline.transport import PayingTransport
from meterline.x402 import ClientScheme

URL = "http://api.example/"
TERMS = {"scheme": "batch-settlement", "network": f"mline:{'0' * 16}", "asset": "meterline", "amount": "100"}
MODEL = {"input": "0", "cached": "0", "written": "0", "output": "1000000", "fee": "0", "context": 8192}
MODEL |= {"maxOutput": 1000, "templateTokens": 0, "imageTokens": None, "prepayPercent": 10}
STREAM = {"model": "counter", "messages": [], "stream": True}


def site(answer, **extra):
    """`answer` is given each payment's payload."""

    def handle(request):
        if payment := request.headers.get("payment-signature"):
            return answer(decode_header(payment)["payload"])
        headers = {"payment-required": encode_header({"accepts": [{**TERMS, "payTo": "0", "extra": extra}]})}
        prices = {"id": "1", "format": "chat", "models": {"counter": MODEL}}
        return httpx2.Response(402, headers=headers, json={"prices": prices})

    return httpx2.MockTransport(handle)


def settled(status, body=b"", headers=(), code=None, **extra):
    settlement = encode_header({"success": not code, "errorReason": code, "extra": extra})
    headers, version = [("payment-response", settlement), *headers], {"http_version": b"HTTP/1.1"}
    return httpx2.Response(status, headers=headers, stream=httpx2.ByteStream(body), extensions=version)


def work():
    return settled(200, b"work", [("content-length", "4")])


def new_wallet(**options):
    return Wallet(Signer(bytes(32), "0/0"), per_run=100_000, origins=[URL], **options)


def get(answer):
    return httpx2.Client(transport=PayingTransport(new_wallet(), site(answer))).get(URL)


def get_with_asyncio(answer):
    return asyncio.run(httpx2.AsyncClient(transport=AsyncPayingTransport(new_wallet(), site(answer))).get(URL))


@pytest.mark.parametrize("fetch", [get, get_with_asyncio])
def test_the_end_of_a_connection_is_never_the_end_of_a_paid_answer(fetch):
    assert fetch(lambda it: settled(200, b"wo") if it["order"]["seq"] == 1 else work()).text == "work"
    with pytest.raises(httpx2.TransportError, match="ended with its connection"):
        fetch(lambda it: settled(200, b"wo") if it["order"]["seq"] == 1 else settled(410, code="meterline_closed"))


@pytest.mark.parametrize("outage", [httpx2.ConnectError, httpx2.ConnectTimeout])
@pytest.mark.parametrize("has_head", [False, True])
def test_a_lost_answer_is_asked_for_during_a_minute_whatever_the_time_for_one_read(monkeypatch, has_head, outage):
    pauses = []
    monkeypatch.setattr(time, "sleep", pauses.append)
    monkeypatch.setattr(time, "monotonic", lambda: 1 + sum(pauses))

    def answer(payload):
        if payload["order"]["seq"] == 1 and has_head:
            return settled(200, b"wo")
        if sum(pauses) < 50:
            raise outage("down") if pauses else httpx2.ReadError("reset")
        return work()

    assert get(answer).text == "work"


def test_redirects_that_credit_pays_for_share_the_ceiling():
    calls, newest = [], Signer(bytes(32), "0/0").order(bytes(8), 0, 5000, URL, 0, "0" * 32, 1, [])["voucher"]

    def answer(payload):
        calls.append(payload)
        return settled(302, headers=[("location", URL)], total="5000", voucher=newest, standing=str(100 * len(calls)))

    client = httpx2.Client(transport=PayingTransport(new_wallet(per_call=250), site(answer)), follow_redirects=True)
    assert (client.get(URL).json()["error"]["code"], len(calls)) == ("over_ceiling", 2)


@pytest.mark.parametrize("ending", ["kept unread", "dropped between reads"])
def test_streams_that_are_never_closed_leave_their_credit_to_the_next(ending):
    paid = charged = 0

    def answer(payload):
        """Each answer costs 1, and has ended before its head arrives."""
        nonlocal paid, charged
        paid, need = max(paid, int(payload["voucher"]["total"])), charged + int(payload["order"]["limit"])
        report = {"standing": str(charged), "total": str(paid)}
        if paid < need:
            return settled(402, code="meterline_short", need=str(need), **report)
        charged += 1
        headers = [("content-type", "text/event-stream"), (b"x-name", b"r\xe9sum\xe9")]
        return settled(200, b"data: {}\n\n" * 2, headers, **report)

    wallet, kept = new_wallet(), []
    client = httpx2.Client(transport=PayingTransport(wallet, site(answer, pricesId="1")))
    for _ in range(20):
        kept.append(client.send(client.build_request("POST", URL, json=STREAM), stream=True).iter_bytes())
        if ending == "dropped between reads":
            next(kept.pop())
            gc.collect()
    assert (charged, wallet.spent) == (20, 119)


def test_headers_that_are_not_ascii_pass_through_requests_unchanged(monkeypatch):
    def send(adapter, request, **_):
        headers = {"payment-response": encode_header({"success": True}), "content-length": "4"}
        raw = urllib3.HTTPResponse(BytesIO(b"work"), headers, status=200, preload_content=False)
        raw.headers["x-name"] = request.headers["x-name"]
        return adapter.build_response(request, raw)

    monkeypatch.setattr(requests.adapters.HTTPAdapter, "send", send)
    adapter = ClientScheme(new_wallet()).adapter(x402ClientSync())
    for name in "résumé", "résumé".encode().decode("latin-1"):
        headers = {"x-name": name, "payment-signature": encode_header({"accepted": {**TERMS, "payTo": "0"}})}
        response = adapter.send(requests.Request("GET", URL, headers).prepare())
        assert (response.text, response.headers["x-name"]) == ("work", name)


@pytest.mark.parametrize("has_head", [False, True])
def test_the_answer_of_a_call_that_took_ten_minutes_is_fetched_again(monkeypatch, has_head):
    def answer(payload):
        if (seq := payload["order"]["seq"]) > 1:
            return work() if seq > 2 else settled(409, code="meterline_running")
        for clock in time.time, time.monotonic:
            monkeypatch.setattr(time, clock.__name__, lambda clock=clock: clock() + 600)
        if has_head:
            return settled(200, b"wo")
        raise httpx2.ReadError("reset")

    assert get(answer).text == "work"


def test_the_callers_timeout_ends_the_wait_for_a_call_that_is_running(monkeypatch):
    pauses = []
    monkeypatch.setattr(time, "sleep", pauses.append)
    monkeypatch.setattr(time, "monotonic", lambda: 1 + sum(pauses))
    with pytest.raises(httpx2.ReadTimeout):
        get(lambda _: settled(409, code="meterline_running"))
    assert 5 <= sum(pauses) < 7
