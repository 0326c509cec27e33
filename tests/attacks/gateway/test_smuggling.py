"""Requests that are hidden in the body of another, for an API that does not read that body."""

import queue
import time
from http.server import BaseHTTPRequestHandler

import pytest

from parties import Payer
from processes import PATIENCE_S, until
from web import serve
from world import PRICE

SMUGGLED = b"GET /work?smuggled HTTP/1.1\r\nhost: api\r\nmeterline-payer: 0/0\r\n\r\n"


@pytest.fixture
def careless():
    """Python's own server, with keep-alive. It reads no body, and reports each connection's paths at its end."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self):
            self.paths = []
            try:
                super().handle()
            finally:
                server.connections.put(self.paths)

        def do_GET(self):
            self.paths.append(self.path)
            self.send_response(400 if "refuse" in self.path else 200)
            self.send_header("content-length", "0")
            self.end_headers()

        def do_POST(self):
            self.do_GET()

    server = serve(Handler, connections=queue.Queue())
    yield server
    server.shutdown()


@pytest.mark.parametrize("method, path", [("GET", "/free"), ("POST", "/free"), ("POST", "/work?refuse")])
@pytest.mark.parametrize("settings", ["", "upstream_drains_bodies = true"])
def test_a_body_that_the_api_does_not_read_is_not_run_as_a_request(
    start_gateway, careless, account, method, path, settings
):
    """A paid route is as good as a free one for this, because a request that the API refuses is refunded."""
    gateway = start_gateway(f"http://127.0.0.1:{careless.server_port}", settings=settings)
    payer = Payer(gateway, account)
    headers = {} if path == "/free" else payer.pay(gateway.terms, int(gateway.terms["amount"]))
    response = payer.http.request(method, gateway.url + path, content=SMUGGLED, headers=headers)
    assert response.status_code == (200 if path == "/free" else 400)
    gateway.crash()
    assert careless.connections.get(timeout=PATIENCE_S) == [path]


@pytest.mark.parametrize("body", [b"GET /work?smuggled", b"GET\xa0work\n\n", b"no request\r\n\r\n"])
def test_a_body_with_no_version_in_it_is_not_run_as_a_request_either(start_gateway, careless, account, body):
    gateway = start_gateway(f"http://127.0.0.1:{careless.server_port}")
    payer = Payer(gateway, account)
    response = payer.http.post(f"{gateway.url}/work", content=body, headers=payer.pay(gateway.terms, PRICE))
    assert response.status_code == 200
    assert careless.connections.get(timeout=PATIENCE_S) == ["/work"]


@pytest.fixture
def forgetful():
    """The same server, which reads a body only if one of `reads` is in the request's line. It notes each request."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        answered = None

        def do_GET(self):
            if self.answered and time.monotonic() - self.answered > server.keep_alive_s:
                # As if its close and this request had crossed.
                self.close_connection = True
                return
            if any(it in self.requestline for it in server.reads):
                self.rfile.read(int(self.headers.get("content-length", 0)))
            server.requests.append((self.command, self.path, self.client_address))
            self.send_response(400 if "refuse" in self.path else 200)
            self.send_header("content-length", "0")
            self.end_headers()
            self.answered = time.monotonic()

        do_POST = do_OPTIONS = do_GET

    server = serve(Handler, requests=[], reads=[], keep_alive_s=PATIENCE_S)
    yield server
    server.shutdown()


class Poster:
    def __init__(self, start_gateway, api, account):
        self.api, self.gateway = api, start_gateway(f"http://127.0.0.1:{api.server_port}")
        self.payer = Payer(self.gateway, account)

    def post(self, path="/work", body=b'{"q": 1}'):
        headers = self.payer.pay(self.gateway.terms, PRICE)
        return self.payer.http.post(self.gateway.url + path, content=body, headers=headers).status_code

    def shares_a_connection(self):
        assert [self.post(), self.post()] == [200, 200]
        first, second = [client for method, _, client in self.api.requests if method == "POST"][-2:]
        return first == second


def test_no_request_follows_a_body_at_a_server_that_does_not_discard_it(start_gateway, forgetful, account):
    poster = Poster(start_gateway, forgetful, account)

    def has_been_asked():
        assert not poster.shares_a_connection()
        return "*" in [path for _, path, _ in forgetful.requests]

    until(has_been_asked, "the question about bodies")
    assert not any(poster.shares_a_connection() for _ in range(10))


def test_connections_are_shared_by_default_and_nothing_is_smuggled_where_the_api_only_seemed_sound(
    start_gateway, forgetful, account
):
    forgetful.reads += ["OPTIONS", "/work "]
    poster = Poster(start_gateway, forgetful, account)
    until(poster.shares_a_connection, "a connection that is used again")
    hidden = [
        SMUGGLED,
        b"x\r\n" + SMUGGLED,
        b"GET /work?smuggled",
        b"GET\xa0/work?smuggled\n\n",
        b"POST /work?smuggled=",
    ]
    for body in hidden:
        assert [poster.post("/work?unread", body), poster.post()] == [200, 200]
    # A refusal is free, so it must not even spoil the next request.
    for body in [*hidden, b"junk", b"junk\r\n\r\n"]:
        assert [poster.post("/work?refuse", body), poster.post()] == [400, 200]
    # What is left of a body that was paid for can join the next request's line, but can give it no target.
    for body in [b"GE", b"get /work?smuggled=", b"x /work?smuggled\r\n\r\n"]:
        assert poster.post("/work?unread", body) == 200
        poster.post()
    assert not [it for it in forgetful.requests if "smuggled" in it[1] or it[0] == "GET"]


def test_a_body_is_not_sent_into_a_connection_that_its_server_may_be_closing(start_gateway, forgetful, account):
    forgetful.reads += ["/"]
    poster = Poster(start_gateway, forgetful, account)
    until(poster.shares_a_connection, "a connection that is used again")
    forgetful.keep_alive_s = 2
    time.sleep(2.1)
    assert poster.post() == 200
