"""A cluster apart from the world's, for tests that write their own server and pay only as a user's program does."""

import json
from http.server import BaseHTTPRequestHandler

from web import serve
from world import PROGRAM, World

GATEWAY = """
listen = "127.0.0.1:0"
upstream = "{upstream}"
network_file = ".meterline/network.toml"
key_file = "{name}.key"
folder = "{name}"
{settings}

[[model]]
name = "{model}"
input = "$3 / 1M"
cached = "$1 / 1M"
output = "$15 / 1M"
"""
#: The frameworks tell by its name that a model reasons.
MODEL = "gpt-5"


def price(input=0, cached=0, output=0):
    return 3 * input + cached + 15 * output


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        self.json = json.loads(body or "null")
        self.server.answer(self)

    def do_POST(self):
        self.do_GET()

    def reply(self, body, status=200, **headers):
        """A list is sent as an event stream, and a dict as JSON. A header that is None is left out."""
        kind = "text/event-stream" if isinstance(body, list) else "application/json"
        body = encode(body)
        self.send_response(status)
        for name, value in {"content_type": kind, "content_length": len(body), **headers}.items():
            if value is not None:
                self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def encode(body):
    def event(data):
        if data == "[DONE]":
            return "data: [DONE]\n\n"
        return (f"event: {data['type']}\n" if "type" in data else "") + f"data: {json.dumps(data)}\n\n"

    if isinstance(body, bytes):
        return body
    return ("".join(map(event, body)) if isinstance(body, list) else json.dumps(body)).encode()


class Market(World):
    def start(self):
        self.start_cluster()
        [self.account] = self.open_accounts([10_000_000])

    def open_shop(self, name, settings, answer=None, upstream="http://{}"):
        """A new provider's server, which calls its `answer` with each request. Its `gateway` stands before it."""
        server = serve(Handler, answer=answer)
        self.new_provider(f"{name}.key")
        upstream = upstream.format(f"127.0.0.1:{server.server_port}")
        config = GATEWAY.format(upstream=upstream, name=name, settings=settings, model=MODEL)
        (self.folder / f"{name}.toml").write_text(config)
        server.gateway = self.spawn(name, PROGRAM, "gate", f"{name}.toml")
        return server
