"""A gateway whose whole file a scenario writes, an API to put behind it, and plain requests to it."""

import base64
import json
import signal
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler
from threading import Event

from callers import Signer
from fleet import require, until

CHAT = "/v1/chat/completions"


class Api(BaseHTTPRequestHandler):
    """Each answer says how many requests have come. It waits, or stops halfway in a stream, until `may_answer`."""

    protocol_version = "HTTP/1.1"

    def send(self, body, status=200, **headers):
        self.send_response(status)
        for name, value in {"content-length": len(body), "content-type": "application/json", **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        self.wfile.write(body.encode())

    def begin_events(self):
        self.send_response(200)
        self.send_header("content-type", "text/event-stream")
        self.send_header("transfer-encoding", "chunked")
        self.end_headers()

    def chunk(self, text):
        self.wfile.write(f"{len(text):x}\r\n{text}\r\n".encode())

    def event(self, data):
        self.chunk(f"data: {json.dumps(data)}\n\n")

    def do_GET(self):
        self.server.seen.append(self.headers)
        self.server.may_answer.wait(120)
        self.send(f"run {len(self.server.seen)}", cache_control="max-age=60", location=self.path)

    def do_POST(self):
        self.server.seen.append(self.headers)
        with suppress(OSError):
            self.answer(json.loads(self.rfile.read(int(self.headers["content-length"]))))

    def answer(self, asked):
        usage = {"prompt_tokens": 1, "completion_tokens": 1}
        if not asked.get("stream"):
            result = {"id": asked.get("id"), "result": {"run": len(self.server.seen)}}
            return self.send(json.dumps({"choices": [], "usage": usage, **result}))
        self.begin_events()
        for usage["completion_tokens"] in range(1, 601):
            self.event({"choices": [{"index": 0, "delta": {"content": "word"}}], "usage": usage})
            if usage["completion_tokens"] == self.server.halfway:
                self.server.may_answer.wait(120)
        self.event({"choices": [], "usage": usage})
        self.chunk("data: [DONE]\n\n")
        self.chunk("")

    def log_message(self, *_):
        pass


class Gateway:
    def __init__(self, fleet, api=Api, name="gate", port=8402, store=None, key="shop", query=""):
        self.fleet, self.name, self.address = fleet, name, f"{fleet.host}:{port}"
        self.url, self.api = f"http://{self.address}", fleet.start_api(api)
        self.api.seen, self.api.may_answer, self.api.halfway = [], Event(), 10
        self.api.may_answer.set()
        self.head = f"""
            listen = "{self.address}"
            upstream = "http://{fleet.host}:8000{query}"
            network_file = "out/network.toml"
            key_file = "{key}.key"
            {f'store = "{store}"' if store else 'folder = "gate-data"'}
        """

    def log(self):
        return self.fleet.log(self.name)

    def has_ended(self):
        return self.fleet.processes[self.name].poll() is not None

    def starts(self, settings):
        fleet, name = self.fleet, self.name
        (fleet.folder / f"{name}.toml").write_text(self.head + settings)
        (fleet.folder / f"{name}.log").write_text("")
        fleet.spawn(name, f"gate {name}.toml --http {fleet.monitor(name)}")
        until("the gateway", lambda: self.has_ended() or "listening on" in self.log())
        return "listening on" in self.log()

    def start(self, settings):
        require(self.starts(settings), self.log())
        return self

    def reload(self, settings):
        before = self.log().count("reloaded the prices")
        (self.fleet.folder / f"{self.name}.toml").write_text(self.head + settings)
        self.fleet.kill(self.name, how=signal.SIGHUP)
        until("the reload", lambda: self.log().count("reloaded the prices") > before)

    def ask(self, path, payment=None, body=None, headers=(), method=None):
        """Sends a request, and returns its connection."""
        link = HTTPConnection(self.address, timeout=90)
        headers = dict(headers) | ({"payment-signature": payment} if payment else {})
        link.request(method or ("POST" if body else "GET"), path, body and json.dumps(body), headers)
        return link

    def send(self, *request, **more):
        return self.ask(*request, **more).getresponse()

    def signer(self, path, body=None):
        required = json.loads(base64.b64decode(self.send(path, body=body).headers["payment-required"]))
        return Signer(self.fleet, required["accepts"][0], self.url)

    def standing(self, signer):
        """The `extra` of an inquiry."""
        return settlement(self.send("/?meterline-refund", signer.header(0, 0)))["extra"]


def settlement(answer):
    return json.loads(base64.b64decode(answer.headers["payment-response"]))


def rest_of(answer):
    """All that still comes of a body, whether it ends or is cut."""
    pieces = []
    with suppress(OSError, HTTPException):
        while piece := answer.read1():
            pieces.append(piece)
    return b"".join(pieces).decode()
