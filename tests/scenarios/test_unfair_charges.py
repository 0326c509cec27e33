"""What a route's request is charged, by the table in docs/charges.md, and the charges that are known to be unfair."""

import socket
from contextlib import ExitStack, suppress

import pytest

from fleet import require, until, within
from gateways import CHAT, Api, Gateway, rest_of, settlement
from meterline import new_call_id

SETTINGS = """
upstream_timeout_s = %d
server = "%s"
model = [{ name = "tiny", input = 0, output = "$1 / 1M", max_output = 1000 }]
route = [
    { path = "/work", method = "POST", per_request = 0 },
    { path = "/work", per_request = 250 },
    { path = "/firm", per_request = 250, earned_at_first_byte = true },
    { path = "/metered", most = 250, cost_header = "x-cost" },
]
"""
QUESTION = {"model": "tiny", "messages": [{"role": "user", "content": "hello"}], "stream": True}
ROWS = {
    "/work?200": 250,
    "/work?302": 250,
    "/work?307": 0,
    "/work?404": 0,
    "/work?500": 0,
    "/work?crash": 0,
    "/work?hang": 0,
    "/work?break": 0,
    "/firm?break": 250,
    "/metered?200": 7,
    "/metered?500": 7,
}


class Scripted(Api):
    def do_GET(self):
        step, self.close_connection = self.path.partition("?")[2], True
        with suppress(OSError):
            if step.isdigit():
                self.send("work", int(step), x_cost=7, location="/firm", connection="close")
            elif step == "large":
                self.send("x" * (15 << 20), connection="close")
                self.server.seen.append(step)
            elif step == "break":
                self.begin_events()
                self.event("half")
            elif step == "hang":
                self.rfile.read(1)


def begin(fleet, server="vllm", timeout_s=300, api=Scripted):
    fleet.launch()
    return Gateway(fleet, api).start(SETTINGS % (timeout_s, server))


def half_a_stream(gate):
    """The payer has paid 1,000, and has read ten tokens. Returns its signer and its connection."""
    signer = gate.signer(CHAT, QUESTION)
    gate.api.may_answer.clear()
    link = gate.ask(CHAT, signer.header(1000), QUESTION)
    words = (it for it in link.getresponse() if b"word" in it)
    require(all(next(words) for _ in range(10)))
    return signer, link


def test_a_request_is_charged_by_what_its_api_does(fleet):
    gate, charges = begin(fleet, timeout_s=5), {}
    for target in ROWS:
        signer = gate.signer(target)
        with suppress(ConnectionError):
            rest_of(gate.send(target, signer.header(10_000)))
        charges[target] = int(gate.standing(signer)["standing"]) - sum(charges.values())
    assert charges == ROWS


@pytest.mark.xfail(reason="known bug: journal/bug-new-method-in-a-body.md")
def test_a_body_cannot_name_a_dearer_method(fleet):
    assert begin(fleet).send("/work", body={"_method": "PUT"}).status == 400


@pytest.mark.xfail(reason="known bug: journal/bug-new-no-room-to-keep-an-answer.md")
def test_an_answer_that_finds_no_room_to_be_kept_is_not_charged(fleet):
    gate = begin(fleet)
    signer, call = gate.signer("/work"), new_call_id()
    with ExitStack() as unread:
        for count in range(18):
            unread.callback(gate.ask("/work?large", signer.header(10_000)).close)
            within(3, lambda count=count: len(gate.api.seen) > count)
        rest_of(first := gate.send("/work?large", signer.header(10_000, call=call, seq=1)))
        retry = gate.send("/work?large", signer.header(10_000, call=call, seq=2))
        assert retry.status == 200 or settlement(first).get("amount", "0") == "0"


@pytest.mark.xfail(reason="known bug: journal/bug-new-unfinished-answer-costs-all.md")
def test_a_payer_that_leaves_a_stream_without_counts_pays_for_what_it_got(fleet):
    signer, link = half_a_stream(gate := begin(fleet, "generic"))
    link.sock.shutdown(socket.SHUT_WR)
    until("the gateway to hang up too", lambda: not link.sock.recv(4096))
    gate.api.may_answer.set()
    assert until("the charge", lambda: int(gate.standing(signer)["standing"])) < 100


@pytest.mark.xfail(reason="known bug: journal/bug-new-unpaid-work.md")
def test_a_gateways_death_gives_no_tokens_away(fleet):
    signer, _link = half_a_stream(gate := begin(fleet))
    fleet.kill("gate")
    assert gate.start(SETTINGS % (300, "vllm")).standing(signer)["credit"] == "990"


@pytest.mark.xfail(reason="known bug: journal/bug-new-guessed-bills.md")
def test_a_stream_that_fails_after_one_token_is_billed_for_one(fleet):
    class Failing(Api):
        def answer(self, _):
            self.begin_events()
            self.event({"choices": [{"index": 0, "delta": {"content": " international"}}]})
            self.chunk("")

    gate = begin(fleet, "generic", api=Failing)
    text = rest_of(gate.send(CHAT, gate.signer(CHAT, QUESTION).header(1000), QUESTION))
    assert '"charged":"1"' in text
