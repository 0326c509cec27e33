"""Requests that are hidden in the body of another, for an API that does not read that body."""

import queue
from http.server import BaseHTTPRequestHandler

import pytest

from parties import Payer
from processes import PATIENCE_S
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
