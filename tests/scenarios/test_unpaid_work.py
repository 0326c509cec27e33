"""Work that goes unpaid has its bound, and that bound costs no payer an answer that it did not get."""

import gzip
import json
import socket
import struct
import time
import zlib
from http.client import HTTPConnection

from fleet import require, until
from gateways import CHAT, Api, Gateway, rest_of, settlement

SETTINGS = """
server = "openai"
model = [{ name = "m", input = 0, output = "$1 / 1M", tokens_per_s = %d }]
route = [{ method = "POST", path = "/work", per_request = 250 }, { path = "/work", per_request = 1000 }]
"""
QUESTION = {"model": "m", "stream": True, "max_tokens": 4000, "messages": [{"role": "user", "content": "a"}]}


class Model(Api):
    """After a first word it waits until `may_answer`. It then pads a stream, and resets any other answer."""

    def say(self, text):
        return f"data: {json.dumps({'choices': [{'index': 0, 'delta': {'content': text}}]})}\n\n"

    def answer(self, asked):
        self.begin_events()
        time.sleep(self.server.hidden / 1000)
        self.chunk(self.say(" first"))
        self.server.may_answer.wait(120)
        if self.path == "/work":
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.close_connection = True
            self.rfile.close()
            return self.connection.close()
        usage = {"prompt_tokens": 1, "completion_tokens": self.server.hidden + 1 + self.server.padding}
        report = f"data: {json.dumps({'choices': [], 'usage': usage})}\n\n"
        padding = self.say(" internationalization" * self.server.batch) * (self.server.padding // self.server.batch)
        self.chunk(padding + report + "data: [DONE]\n\n")
        self.chunk("")


def leave_a_stream(fleet, total, speed, hidden, padding):
    """Gives the gateway, and what the stream was charged."""
    fleet.launch()
    gate = Gateway(fleet, Model).start(SETTINGS % speed)
    gate.api.hidden, gate.api.padding, signer = hidden, padding, gate.signer(CHAT, QUESTION)
    gate.api.batch = 1
    gate.api.may_answer.clear()
    link = gate.ask(CHAT, signer.header(total, total), QUESTION)
    require(any(b"first" in it for it in link.getresponse()))
    link.sock.shutdown(socket.SHUT_WR)
    until("the gateway to hang up too", lambda: not link.sock.recv(4096))
    gate.api.may_answer.set()
    until("the bill", lambda: fleet.metrics("gate")["gate_streams"] == 0)
    return gate, total - int(gate.standing(signer)["credit"])


def test_a_stream_that_was_left_does_not_make_a_later_lost_answer_cost_its_price(fleet):
    gate, charged = leave_a_stream(fleet, total=400, speed=1, hidden=0, padding=2000)
    signer = gate.signer("/work", {"a": 1})
    assert (charged, gate.standing(signer)["standing"]) == (1, str(1 + 2000 // 10))
    gate.api.may_answer.clear()
    answer = gate.send("/work", signer.header(400), {"a": 1})
    require(answer.readline())
    gate.api.may_answer.set()
    rest_of(answer)
    until("the refund", lambda: gate.standing(signer)["credit"] == "399")


def test_padding_does_not_cancel_reasoning_that_the_server_does_not_count(fleet):
    assert 1900 <= leave_a_stream(fleet, total=4000, speed=3000, hidden=2000, padding=100)[1] <= 2001


def test_answers_that_cannot_be_kept_are_free_and_one_price_starts_only_eleven(fleet, monkeypatch):
    class Large(Api):
        def do_GET(self):
            self.send_response(200)
            self.send_header("content-length", 16 << 20)
            self.end_headers()
            self.server.may_answer.wait(120 * (self.path == "/slow"))
            self.connection.sendall(bytes(16 << 20))

    fleet.launch()
    monkeypatch.setenv("TMPDIR", str(fleet.folder / "missing"))
    gate = Gateway(fleet, Large).start('route = [{ path = "/*", per_request = 100 }]')
    gate.api.handle_error = lambda *_: None
    gate.api.may_answer.clear()
    signer = gate.signer("/work")
    _holding_all_memory = [gate.send("/slow", signer.header(1700)) for _ in range(16)]
    answers = [gate.send("/work", signer.header(1700)) for _ in range(12)]
    assert [(it.status, settlement(it).get("amount")) for it in answers] == [(503, "0")] * 11 + [(402, None)]
    assert gate.standing(signer)["credit"] == "100"


def test_a_compressed_body_is_sold_unless_it_names_a_dearer_method(fleet):
    class Plain(Api):
        def do_POST(self):
            length = int(self.headers["content-length"])
            if len(self.rfile.read(length)) == length:
                self.send("work")

    def status_of(body, coding):
        link, headers = HTTPConnection(gate.address), {"content-type": "application/json", "content-encoding": coding}
        link.request("POST", "/work", body, headers | {"payment-signature": signer.header(10_000)})
        return link.getresponse().status

    fleet.launch()
    gate = Gateway(fleet, Plain).start(SETTINGS % 1)
    signer, prose = gate.signer("/work", {"a": 1}), b'{"a": "Call make().method() and put it away"}'
    for coding, compress in ("identity", bytes), ("gzip", gzip.compress), ("deflate", zlib.compress):
        assert [status_of(compress(it), coding) for it in (b'{"_method": "PUT"}', prose)] == [400, 200]
    assert status_of(gzip.compress(b" " * (8 << 20)), "gzip") == 400


def test_all_input_that_a_server_reports_is_paid_for(fleet, trigger):
    """Trigger: the server's template is longer than the default of `template_tokens`."""

    class LongTemplate(Api):
        def answer(self, _):
            self.send(json.dumps({"choices": [], "usage": {"prompt_tokens": tokens, "completion_tokens": 1}}))

    fleet.launch()
    tokens, question = 2000 if trigger else 200, {**QUESTION, "stream": False}
    gate = Gateway(fleet, LongTemplate).start(SETTINGS.replace("input = 0", 'input = "$1 / 1M"') % 100)
    answer = gate.send(CHAT, gate.signer(CHAT, question).header(10_000, 10_000), question)
    require(answer.status in (200, 502))
    assert settlement(answer)["amount"] == str((tokens + 1) * (answer.status == 200))
