"""The I/O beneath a call."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import httpx2
import pytest
import requests
from x402 import x402Client, x402ClientSync
from x402.http.clients import x402_httpx_transport

from meterline import Signer, Wallet, async_paying_client, paying_client
from meterline.messages import decode_header, encode_header
from meterline.x402 import ANY_LEDGER, ClientScheme

TERMS = {"scheme": "batch-settlement", "network": "mline:" + "0" * 16, "asset": "meterline"}
TERMS |= {"amount": "10", "payTo": "0", "maxTimeoutSeconds": 30}
#: The chunks of each try's answer. One that lacks the empty chunk breaks off.
CHUNKED = {
    "/chunks": [[b"wo"], *[[b"w"]] * 6, [b"w", b"or"], [b"work", b""]],
    "/long": [[bytes(17 << 20)], [bytes(17 << 20), b"rest", b""]],
    "/changed": [[b"wo"], [b"walk", b""]],
    "/shorter": [[b"wo"], [b"w", b""]],
    "/endless": [[b"wo"]] * 1000 + [[b"work", b""]],
    "/running": [[b"wo"], [b""], [b""], [b"work", b""]],
}


class Site(BaseHTTPRequestHandler):
    """It answers with the target of the request, which is a whole URL only at a proxy. Each first try breaks off."""

    def do_GET(self):
        order = decode_header(self.headers["payment-signature"]).get("payload", {}).get("order")
        self.send_response(200 if order else 402)
        if order:
            self.server.calls.add(order["call"])
            is_running = self.path == "/running" and order["seq"] in (2, 3)
            verdict = {"success": False, "errorReason": "meterline_running"} if is_running else {"success": True}
            self.send_header("payment-response", encode_header({**verdict, "transaction": "", **TERMS}))
        else:
            self.send_header("payment-required", encode_header({"x402Version": 2, "accepts": [TERMS]}))
        if order and self.path in CHUNKED:
            return self.send_chunks(CHUNKED[self.path][order["seq"] - 1])
        body = self.path.encode().ljust(16 << 20 if self.path == "/large" else 0)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body[: 1 if order and order["seq"] == 1 else None])

    def send_chunks(self, chunks):
        self.send_header("transfer-encoding", "chunked")
        self.end_headers()
        self.wfile.write(b"".join(b"%x\r\n%s\r\n" % (len(it), it) for it in chunks))


@pytest.fixture
def site(monkeypatch):
    for name in ["http_proxy", "all_proxy", "no_proxy"]:
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    with ThreadingHTTPServer(("127.0.0.1", 0), Site) as server:
        server.calls, server.url = set(), f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(params=["blocking", "async", "x402 on httpx", "x402 on requests"])
def get(request):
    def get(url):
        scheme = ClientScheme(wallet := Wallet(Signer(bytes(32), "0/0"), per_run=10))
        if request.param == "blocking":
            return paying_client(wallet).get(url)
        if request.param == "async":
            return asyncio.run(async_paying_client(wallet).get(url))
        if request.param == "x402 on httpx":
            transport = x402_httpx_transport(x402Client().register(ANY_LEDGER, scheme), scheme.transport())
            return asyncio.run(httpx.AsyncClient(transport=transport).get(url))
        session = requests.Session()
        session.mount("http://", scheme.adapter(x402ClientSync().register(ANY_LEDGER, scheme)))
        return session.get(url)

    return get


def test_an_answer_that_breaks_off_is_fetched_again_under_the_same_call(site, get):
    assert (get(f"{site.url}/work").text, len(site.calls)) == ("/work", 1)


def test_the_largest_answer_that_a_gateway_keeps_is_fetched_again(site, get):
    assert (len(get(f"{site.url}/large").content), len(site.calls)) == (16 << 20, 1)


def test_an_answer_of_unknown_length_goes_on_where_it_broke_off(site, get):
    assert (get(f"{site.url}/chunks").text, len(site.calls)) == ("work", 1)


def test_an_answer_is_asked_for_again_beyond_the_kept_size_since_it_may_have_been_compressed(site, get):
    assert (get(f"{site.url}/long").content[17 << 20 :], len(site.calls)) == (b"rest", 1)


def test_an_answer_is_waited_for_until_the_gateway_has_noticed_its_break(site, get, monkeypatch):
    monkeypatch.setattr("meterline.payment.TIME_TO_PAY_S", 0.4)
    assert (get(f"{site.url}/running").text, len(site.calls)) == ("work", 1)


def test_an_answer_that_keeps_breaking_is_given_up_in_time(site, get, monkeypatch):
    monkeypatch.setattr("meterline.transport.TIME_TO_PAY_S", 0.1)
    with pytest.raises((httpx.TransportError, httpx2.TransportError, requests.ConnectionError)):
        get(f"{site.url}/endless")


@pytest.mark.parametrize("path", ["/changed", "/shorter"])
def test_another_answer_is_never_joined_to_one_that_broke_off(site, get, path):
    with pytest.raises((httpx.TransportError, httpx2.TransportError, requests.ConnectionError)):
        get(site.url + path)


def test_the_proxy_variables_are_followed(site, get, monkeypatch):
    monkeypatch.setenv("HTTP_PROXY", site.url)
    assert get(f"{site.url}/work").text == f"{site.url}/work"
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    assert get(f"{site.url}/work").text == "/work"
