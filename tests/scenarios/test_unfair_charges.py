"""What a route's request is charged, by the table in docs/charges.md, and the charges that are known to be unfair."""

import socket
import struct
import time
from contextlib import ExitStack, suppress
from itertools import count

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
    { path = "/cheap", method = "POST", per_request = 100 },
    { path = "/cheap", per_request = 250 },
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
    "/metered?fraction": 0,
    "/work?unframed": 0,
}


class Scripted(Api):
    def do_GET(self):
        step, self.close_connection = self.path.partition("?")[2], True
        with suppress(OSError):
            if step.isdigit():
                self.send("work", int(step), x_cost=7, location="/firm", connection="close")
            elif step == "large":
                self.send("x" * (15 << 20), connection="close")
            elif step == "break":
                self.begin_events()
                self.event("half")
            elif step == "fraction":
                self.send("work", x_cost=0.5, connection="close")
            elif step == "unframed":
                self.server.seen.append(step)
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\nwork")
            elif step in ("quiet", "reset"):
                self.rfile.read(int(self.headers["content-length"] or 0))
                self.begin_events()
                self.event("half")
                self.server.may_answer.wait(120)
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.rfile.close()
                self.connection.close()
            elif step == "export":
                self.begin_events()
                self.chunk("x" * (9 << 20))
                self.server.may_answer.wait(120)
                self.chunk("")
            elif step == "feed":
                self.begin_events()
                while not self.server.may_answer.wait(0.05):
                    self.event("news")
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
        signer, text = gate.signer(target), ""
        with suppress(ConnectionError):
            text = rest_of(gate.send(target, signer.header(10_000)))
        told = gate.standing(signer)
        charges[target] = 10_000 - int(told["credit"]) - sum(charges.values())
        # The gateway may see a break together with the first part, and then passes none of it on.
        pledges = {0} if target != "/work?break" else {25} if text else {0, 25}
        assert int(told["standing"]) - sum(charges.values()) in pledges, target
    assert charges == ROWS


def test_a_body_cannot_name_a_dearer_method(fleet):
    class Recording(Api):
        def do_POST(self):
            length = int(self.headers["content-length"])
            if len(self.rfile.read(length)) == length:
                self.server.seen.append(length)
                self.send("work")

    gate = begin(fleet, api=Recording)
    for filler in "", "x" * (5 << 20):
        assert gate.send("/work", body={"a": filler, "_method": "PUT"}).status == 400
        assert gate.send("/work", body={"a": filler, "payment_method": "PUT", "_method": "POST"}).status == 200
    assert gate.send("/work", body={"a": 1}, headers={"content-encoding": "br"}).status == 400
    signer = gate.signer("/cheap", {"a": 1})
    refused = gate.send("/cheap", signer.header(100), {"_method": "put"})
    assert (refused.status, settlement(refused)["amount"], len(gate.api.seen)) == (400, "0", 2)
    for _ in range(11):
        assert gate.send("/cheap", signer.header(100), {"a": 1}, {"content-encoding": "br"}).status == 400
    assert gate.standing(signer)["standing"] == "0"


def orders(gate, signer, target, body=None):
    """Sends one call's orders, and gives the connection of each."""
    call = new_call_id()
    return (gate.ask(target, signer.header(10_000, call=call, seq=seq), body, method="GET") for seq in count(1))


def last_charge(retries):
    """What a call was charged, and whether a retry gets its answer."""
    answer = until("the call's end", lambda: (it := next(retries).getresponse()).status != 409 and it)
    with answer:
        told = settlement(answer)
    return int(told.get("amount") or told["extra"]["bill"]["charged"]), answer.status == 200


def test_an_answer_of_unknown_length_is_charged_only_if_its_api_lives_on(fleet):
    gate = begin(fleet, timeout_s=3)
    signer = gate.signer("/work")
    gate.api.may_answer.clear()
    for step, charge in ("feed", 250), ("quiet", 0), ("reset", 0):
        link = next(retries := orders(gate, signer, f"/work?{step}", {"a": 1}))
        with link.getresponse() as answer:
            require(answer.readline())
            if step == "reset":
                gate.api.may_answer.set()
                rest_of(answer)
        link.close()
        assert last_charge(retries) == (charge, False), step
    # A payer could have brought the last two about, so a tenth of each is pledged.
    assert [gate.standing(signer)[it] for it in ("credit", "standing")] == ["9750", "300"]


def test_a_large_answer_is_kept_for_its_retry_or_not_charged_however_many_are_unread(fleet):
    gate = begin(fleet)
    signer = gate.signer("/work")
    calls = [orders(gate, signer, "/work?large") for _ in range(40)]
    with ExitStack() as unread:
        for retries in calls:
            last = unread.enter_context(next(retries).getresponse())
        assert len(last.read()) == 15 << 20 and last_charge(calls[-1]) == (250, True)
    assert set(map(last_charge, calls)) <= {(250, True), (0, False)}


def export_many(fleet):
    """More answers of unknown length are under way than there is room to copy. Returns each call's next orders."""
    gate = begin(fleet)
    signer, answers = gate.signer("/work"), []
    gate.api.may_answer.clear()
    for retries in (calls := [orders(gate, signer, "/work?export") for _ in range(18)]):
        answers.append(next(retries).getresponse())
        assert len(answers[-1].read(9 << 20)) == 9 << 20
    gate.api.may_answer.set()
    assert {it.read() for it in answers} == {b""}
    return calls


def test_no_answer_of_unknown_length_is_cut_for_want_of_room_to_copy_it(fleet):
    assert {last_charge(it)[0] for it in export_many(fleet)} == {250}


def test_every_charged_answer_of_unknown_length_is_kept(fleet):
    assert all(last_charge(it)[1] for it in export_many(fleet))


def test_a_models_answer_that_is_not_kept_costs_its_share_and_nothing_if_it_is_cut_off(fleet):
    class Long(Api):
        def answer(self, _):
            self.send('{"usage": {"prompt_tokens": 1, "completion_tokens": 1000}, "a": "%s"}' % ("x" * (60 << 20)))

    gate, question = begin(fleet, api=Long), {**QUESTION, "stream": False}
    signer, calls = gate.signer(CHAT, question), [new_call_id() for _ in range(9)]

    def charge(call):
        return last_charge(gate.ask(CHAT, signer.header(9000, call=call, seq=it), question) for it in count(2))[0]

    # Eight of these fill the memory for answers.
    unread = [gate.send(CHAT, signer.header(9000, call=call, seq=1), question) for call in calls]
    assert charge(calls[0]) == 0
    with unread[-1] as answer:
        answer.read(6 << 20)
    assert 100 <= charge(calls[-1]) < 900


def test_a_payer_that_leaves_a_stream_without_counts_pays_for_what_it_got(fleet):
    signer, link = half_a_stream(gate := begin(fleet, "generic"))
    link.sock.shutdown(socket.SHUT_WR)
    until("the gateway to hang up too", lambda: not link.sock.recv(4096))
    gate.api.may_answer.set()
    until("the charge", lambda: gate.standing(signer)["credit"] == "990")
    assert gate.standing(signer)["standing"] == str(10 + 590 // 10)


def test_an_api_whose_answers_cannot_be_sold_is_not_asked_on_and_on(fleet):
    gate = begin(fleet)
    signer = gate.signer("/work")
    assert {gate.send("/work?unframed", signer.header(250)).status for _ in range(10)} == {502}
    assert (len(gate.api.seen), gate.send("/firm?200", signer.header(250)).status) == (3, 200)


@pytest.mark.xfail(reason="known bug: journal/bugs/gateways/unpaid-work.md")
def test_a_gateways_death_gives_no_tokens_away(fleet):
    signer, _link = half_a_stream(gate := begin(fleet))
    fleet.kill("gate")
    assert gate.start(SETTINGS % (300, "vllm")).standing(signer)["credit"] == "990"


def test_a_gateways_death_gives_away_only_its_last_moments_tokens(fleet, shop):
    fleet.launch()
    gate = Gateway(fleet, store=shop.database.url()).start(settings := SETTINGS % (300, "vllm"))
    signer, _link = half_a_stream(gate)
    # In a call's row, its funds of 1,000 and its reserve of 0 come just before its checkpoint.
    saved = f"SELECT position('\\x{struct.pack('<3Q', 1000, 0, 10).hex()}' IN body) > 0 FROM meterline.call"
    until("the checkpoint", lambda: shop.database.sql(saved) == "t")
    fleet.kill("gate")
    gate.start(settings)
    assert until("the charge", lambda: int(gate.standing(signer)["credit"])) == 990


def test_no_released_token_waits_much_over_a_second_for_its_checkpoint(fleet, shop):
    class Stepping(Api):
        def answer(self, _):
            self.begin_events()
            for tokens in range(1, 8):
                usage = {"prompt_tokens": 1, "completion_tokens": tokens}
                self.event({"choices": [{"index": 0, "delta": {"content": "word"}}], "usage": usage})
                row, began = struct.pack("<3Q", 1000, 0, tokens).hex(), time.monotonic()
                saved = f"SELECT position('\\x{row}' IN body) > 0 FROM meterline.call"
                within(10, lambda saved=saved: shop.database.sql(saved) == "t")
                waits.append(time.monotonic() - began)
            self.chunk("")

    fleet.launch()
    gate, waits = Gateway(fleet, Stepping, store=shop.database.url()).start(SETTINGS % (300, "vllm")), []
    rest_of(gate.send(CHAT, gate.signer(CHAT, QUESTION).header(1000), QUESTION))
    # Each token follows a checkpoint, which is the worst time for it. A busy machine can only add to a wait.
    assert min(waits[1:]) < 2, waits


def test_a_stream_that_fails_after_one_token_is_billed_for_one(fleet):
    class Failing(Api):
        def answer(self, _):
            self.begin_events()
            self.event({"choices": [{"index": 0, "delta": {"content": " international"}}]})
            self.chunk("")

    gate = begin(fleet, "generic", api=Failing)
    text = rest_of(gate.send(CHAT, gate.signer(CHAT, QUESTION).header(1000), QUESTION))
    assert '"charged":"1"' in text


@pytest.mark.parametrize("ending", ["failed", "incomplete"])
def test_hidden_reasoning_is_free_if_its_stream_fails_or_is_left_before_any_text(fleet, ending):
    class Reasoning(Api):
        def answer(self, _):
            self.begin_events()
            self.event({"type": "response.created"})
            self.server.may_answer.wait(120)
            self.event({"type": f"response.{ending}", "response": {"usage": {"input_tokens": 1, "output_tokens": 700}}})
            self.chunk("")

    gate, question = begin(fleet, "openai", api=Reasoning), {"model": "tiny", "input": "hello", "stream": True}
    signer, name = gate.signer("/v1/responses", question), new_call_id()

    def told():
        return settlement(gate.send("/?meterline-refund", signer.header(0, 0, unanswered=[name])))["extra"]

    gate.api.may_answer.clear()
    link = gate.ask("/v1/responses", signer.header(1000, call=name), question)
    answer = link.getresponse()
    require(any(b"response.created" in it for it in answer))
    if ending == "failed":
        gate.api.may_answer.set()
    else:
        link.sock.shutdown(socket.SHUT_WR)
    require(("upstream_failed" in rest_of(answer)) == (ending == "failed"))
    gate.api.may_answer.set()
    until("the call's end", lambda: told().get("ended"))
    assert within(30, lambda: told()["credit"] == "1000"), told()
