"""A wallet's connections outlast a NAT's memory of silent ones."""

import asyncio
import socket
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
import requests
from x402 import x402ClientSync

from meterline import Signer, Wallet, async_paying_client, paying_client
from meterline.x402 import ClientScheme

WALLET = Wallet(Signer(bytes(32), "0/0"), per_run=1)


class Slow(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.send_response(200)
        self.send_header("content-length", "1")
        self.end_headers()


def options_of(connection):
    return [
        connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE),
        connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE),
    ]


def blocking(url):
    with paying_client(WALLET) as client, client.stream("GET", url) as answer:
        return options_of(answer.extensions["network_stream"].get_extra_info("socket"))


def in_asyncio(url):
    async def ask():
        async with async_paying_client(WALLET) as client, client.stream("GET", url) as answer:
            return options_of(answer.extensions["network_stream"].get_extra_info("socket"))

    return asyncio.run(ask())


def with_requests(url):
    with requests.Session() as session:
        session.mount("http://", ClientScheme(WALLET).adapter(x402ClientSync()))
        with session.get(url, stream=True) as answer:
            return options_of(answer.raw.connection.sock)


@pytest.mark.skipif(not hasattr(socket, "TCP_KEEPIDLE"), reason="the option has another name here")
@pytest.mark.parametrize("client", [blocking, in_asyncio, with_requests])
def test_a_connection_that_waits_is_probed(client):
    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            assert client(f"http://127.0.0.1:{server.server_port}") == [1, 30]
        finally:
            server.shutdown()
