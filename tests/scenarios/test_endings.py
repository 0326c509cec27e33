"""A payer pays only for what left the gateway, and what its provider loses by that has a bound."""

import json
import signal
import socket
from contextlib import suppress
from pathlib import Path
from threading import Event

import pytest

from file_systems import preloading
from fleet import require, until, within
from gateways import CHAT, Api, Gateway, rest_of, settlement
from test_tool_charges import call
from test_unfair_charges import QUESTION, SETTINGS, begin
from test_unpaid_work import SETTINGS as UNCOUNTED
from test_unpaid_work import Model


def books(gate, signer):
    """Its credit, and its charges and pledges."""
    told = gate.standing(signer)
    return int(told["credit"]), int(told["standing"])


class Halting(Api):
    """It sends a first part, and crashes once it `may_answer`."""

    def do_GET(self):
        self.close_connection = True
        self.send("first part", **{"content-length": 1 << 20})
        self.server.may_answer.wait(120)


def test_an_answer_that_fails_after_it_has_begun_to_leave_is_free_and_pledges_a_tenth(fleet):
    gate = begin(fleet, api=Halting)
    signer = gate.signer("/work")
    gate.api.may_answer.clear()
    require((answer := gate.send("/work", signer.header(1000))).read(10) == b"first part")
    gate.api.may_answer.set()
    rest_of(answer)
    assert books(gate, signer) == (1000, 25)


def test_one_price_buys_the_first_parts_of_ten_failed_answers_and_of_one_more(fleet):
    gate, parts = begin(fleet, api=Halting), 0
    signer = gate.signer("/work")
    gate.api.may_answer.clear()
    while parts < 20 and (answer := gate.send("/work", signer.header(250))).status == 200:
        parts += answer.read(10) == b"first part"
        gate.api.may_answer.set()
        rest_of(answer)
        gate.api.may_answer.clear()
    assert (parts, answer.status, books(gate, signer)[0]) == (11, 402, 250)


def test_a_kept_answer_that_nobody_fetches_is_free_unless_its_request_has_had_an_effect(fleet):
    class Late(Api):
        do_HEAD = Api.do_GET

        def answer(self, asked):
            self.server.may_answer.wait(120)
            super().answer(asked)

    fleet.launch()
    routes = [f'{{ path = "/{it}", per_request = {it} }}' for it in (10, 100, 1000)]
    routes += ['{ path = "/mcp", tools = { a = 10000 } }']
    model = '{ name = "tiny", input = 0, output = "$1 / 1M", max_output = 1000 }'
    gate = Gateway(fleet, Late).start(f'server = "vllm"\nmodel = [{model}]\nroute = [{", ".join(routes)}]')
    gate.api.may_answer.clear()
    reads = [("GET", "/10", None), ("HEAD", "/100", None), ("POST", CHAT, {**QUESTION, "stream": False})]
    for number, (method, path, body) in enumerate([*reads, ("POST", "/1000", {"a": 1}), ("POST", "/mcp", call("a"))]):
        link = gate.ask(path, (signer := gate.signer(path, body)).header(20_000), body, method=method)
        until("the API", lambda number=number: len(gate.api.seen) > number)
        link.sock.shutdown(socket.SHUT_WR)
        require(link.sock.recv(1) == b"", "the gateway closes its side once it has seen the hang-up")
    gate.api.may_answer.set()
    until("the charges", lambda: books(gate, signer) == (20_000 - 11_111, 11_111))
    fleet.kill("gate", how=signal.SIGTERM)
    an_hour_later = preloading(Path(__file__).with_name("clock_ahead.c"), fleet.folder)
    fleet.spawn("gate", f"gate gate.toml --http {fleet.monitor('gate')}", env=an_hour_later)
    until("the gateway", lambda: gate.log().count("listening on") == 2)
    assert within(30, lambda: fleet.metrics("gate")["till_owed"] == 20_000 - 11_000), gate.log()


# known limit: journal/bugs/gateways/slow-reader-pays-for-a-crash.md
@pytest.mark.parametrize("has_length", [True, False])
def test_a_reader_that_is_far_behind_at_a_crash_pays_the_share_that_left(fleet, has_length):
    class Crashing(Api):
        def do_GET(self):
            self.close_connection = True
            self.connection.settimeout(5)
            with suppress(OSError):
                if has_length:
                    self.send("x" * (60 << 20), **{"content-length": 61 << 20})
                else:
                    self.begin_events()
                    self.chunk("x" * (60 << 20))
            self.server.seen.append("crash")

    gate = begin(fleet, api=Crashing)
    signer = gate.signer("/work")
    answer = gate.send("/work", signer.header(10_000))
    until("the crash", lambda: gate.api.seen)
    share = 250 * len(rest_of(answer)) / (61 << 20)
    charged = 10_000 - books(gate, signer)[0]
    # The connection drops what it has not written when its answer is cut, which is less than a unit's worth.
    assert share <= charged < min(share + 2, 250) if has_length else charged == 250, (share, charged)


# known limit: journal/bugs/gateways/unpaid-work.md
@pytest.mark.parametrize("server", ["vllm", "generic"])
def test_a_kill_costs_a_payer_nothing_and_its_provider_100_tokens_and_an_event_or_one_price(fleet, server):
    class Both(Halting):
        def event(self, data):
            super().event({"choices": data["choices"]} if server == "generic" else data)

        def do_POST(self):
            self.server.halfway = 590
            super().do_POST()

    gate = begin(fleet, server, api=Both)
    signer = gate.signer(CHAT, QUESTION)
    gate.api.may_answer.clear()
    require((route := gate.send("/work", gate.signer("/work").header(2000))).read(10) == b"first part")
    stream = gate.send(CHAT, signer.header(2000, 1000), QUESTION)
    words = (it for it in stream if b"word" in it)
    require(all(next(words) for _ in range(590)))
    fleet.kill("gate")
    assert (rest_of(route), "word" in rest_of(stream)) == ("", False)
    assert 590 - 101 <= 2000 - books(gate.start(SETTINGS % (300, server)), signer)[0] <= 590


def test_a_stream_whose_call_was_closed_in_a_pause_releases_nothing_after_it(fleet, shop):
    fleet.launch()
    gate = Gateway(fleet, store=shop.database.url()).start(settings := SETTINGS % (300, "vllm"))
    Gateway(fleet, name="other", port=8403, store=shop.database.url()).start(settings)
    gate.api.may_answer.clear()
    signer = gate.signer(CHAT, QUESTION)
    stream = gate.send(CHAT, signer.header(1000), QUESTION)
    words = (it for it in stream if b"word" in it)
    require(all(next(words) for _ in range(10)))
    fleet.kill("gate", how=signal.SIGSTOP)
    gate.api.may_answer.set()
    until("the call's end", lambda: shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
    fleet.kill("gate", how=signal.SIGCONT)
    assert '"word"' not in rest_of(stream)
    assert within(30, lambda: books(gate, signer)[0] == 990), books(gate, signer)


def test_an_answer_goes_on_after_a_pause_in_which_nobody_closed_its_call(fleet, shop):
    class Halves(Api):
        def do_GET(self):
            self.begin_events()
            self.chunk("first")
            self.server.may_answer.wait(120)
            self.chunk("second")
            has_read.wait(120)
            self.chunk("")

    fleet.launch()
    gate, has_read = Gateway(fleet, Halves, store=shop.database.url()).start(SETTINGS % (300, "vllm")), Event()
    gate.api.may_answer.clear()
    signer = gate.signer("/work")
    require((answer := gate.send("/work", signer.header(250))).read(5) == b"first")
    fleet.kill("gate", how=signal.SIGSTOP)
    gate.api.may_answer.set()
    lapsed = "SELECT count(*) FROM meterline.lease WHERE until_ms < extract(epoch FROM now()) * 1000"
    until("the lease's end", lambda: shop.database.sql(lapsed) == "1")
    fleet.kill("gate", how=signal.SIGCONT)
    assert answer.read(6) == b"second"
    has_read.set()
    assert (answer.read(), books(gate, signer)) == (b"", (0, 250))


# known limit: journal/bugs/gateways/padding-hides-reasoning.md
def test_reasoning_that_padding_hides_is_worth_at_most_ten_times_what_was_paid_and_one_call(fleet):
    fleet.launch()
    gate, work = Gateway(fleet, Model).start(UNCOUNTED % 3000), 0
    gate.api.hidden, gate.api.padding, gate.api.batch = 200, 100, 10
    question = {**QUESTION, "model": "m", "max_tokens": 400}
    signer = gate.signer(CHAT, question)
    while work < 10_000:
        gate.api.may_answer.clear()
        link = gate.ask(CHAT, signer.header(500, 400), question)
        if (answer := link.getresponse()).status != 200:
            break
        require(any(b"first" in it for it in answer))
        link.sock.shutdown(socket.SHUT_WR)
        until("the gateway to hang up too", lambda link=link: not link.sock.recv(4096))
        gate.api.may_answer.set()
        until("the bill", lambda: fleet.metrics("gate")["gate_streams"] == 0)
        work += 301
    assert (answer.status, 0 < work <= 10 * 500 + 301) == (402, True), work


class LongTemplate(Api):
    """It counts as many tokens of input as the prompt says. With `has_counts` it does so in each event."""

    def answer(self, asked):
        usage = {"prompt_tokens": int(asked["messages"][0]["content"]), "completion_tokens": 1}
        if not asked["stream"]:
            return self.send(json.dumps({"choices": [], "usage": usage}))
        self.begin_events()
        counts = {"usage": usage} if self.server.has_counts else {}
        self.event({"choices": [{"index": 0, "delta": {"content": "word"}, "finish_reason": "stop"}], **counts})
        self.server.may_answer.wait(120)
        self.event({"choices": [], "usage": usage})
        self.chunk("data: [DONE]\n\n")
        self.chunk("")


def ask_with_input(fleet, server, streams):
    """Gives a function from the input that the server will count to what its payer gets and is charged."""
    fleet.launch()
    model = '{ name = "m", input = "$1 / 1M", output = "$1 / 1M", max_output = 10 }'
    gate = Gateway(fleet, LongTemplate).start(f'server = "{server}"\nmodel = [{model}]')
    gate.api.has_counts = server == "vllm"

    def ask(tokens):
        question = {"model": "m", "stream": streams, "messages": [{"role": "user", "content": str(tokens)}]}
        signer = gate.signer(CHAT, question)
        before, text = books(gate, signer)[1], ""
        gate.api.may_answer.clear()
        answer = gate.send(CHAT, signer.header(10_000, 10_000), question)
        require("amount" in settlement(answer))
        text += answer.readline().decode()
        gate.api.may_answer.set()
        return text + rest_of(answer), books(gate, signer)[1] - before

    return gate, ask


# known limit: journal/bugs/gateways/input-beyond-its-bound.md
@pytest.mark.parametrize(("server", "streams"), [("vllm", False), ("vllm", True), ("openai", True)])
def test_a_signer_has_three_calls_with_input_beyond_its_bound_and_then_waits(fleet, server, streams):
    gate, ask = ask_with_input(fleet, server, streams)
    for _ in range(3):
        assert ask(5)[1] == 6
        text, charged = ask(2000)
        if server == "openai":
            # Its text has left before the report, so it is sold at the bound.
            assert ("word" in text, 512 < charged < 700) == (True, True), (text, charged)
        else:
            assert ("word" in text, "template_tokens" in text, charged) == (False, True, 0), text
    text, charged = ask(2000)
    assert ("template_tokens" in text, charged, len(gate.api.seen)) == (True, 0, 6)
