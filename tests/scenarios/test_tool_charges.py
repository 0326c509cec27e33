"""Each row of the table in docs/charges.md that says when a tool's call is charged."""

import itertools
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

from file_systems import preloading
from fleet import require, until, within
from gateways import Api, Gateway, rest_of, settlement
from meterline import new_call_id

PRICE = 100
SETTINGS = 'upstream_timeout_s = 5\nroute = [{ path = "/mcp", tools = { a = 100, lenient = 100 }, free_errors = %s }]'
PROGRESS = {"method": "notifications/progress"}
#: The tool, what its server does, and whether that is charged. A failure after progress pledges a tenth.
ROWS = [
    ("a", "events result end", True),
    ("a", "events progress result", True),
    ("a", "events error end", True),
    ("lenient", "events error end", False),
    ("lenient", "events long error end", False),
    ("lenient", "long error", False),
    ("lenient", "events huge error end", False),
    ("lenient", "events long result end", True),
    ("lenient", "events progress error end", True),
    ("a", "events long refusal end", False),
    ("a", "404", False),
    ("a", "500", False),
    ("a", "events end", False),
    ("a", "events", False),
    ("a", "events wait", False),
    ("a", "events id end", True),
    ("a", "events id progress end leave", True),
    ("a", "events id stop end", False),
    ("a", "events id progress", True),
    ("a", "events id end busy", True),
    ("a", "events id forget end", False),
    ("a", "events progress end", False),
    ("a", "events progress", False),
    ("a", "events id progress forget end", False),
]


class Tools(Api):
    """A call's session is the steps that the server takes for it. After those it closes the connection."""

    def do_DELETE(self):
        self.server.sessions[self.headers["mcp-session-id"]] = 404
        self.send("")

    def do_GET(self):
        session, resumed = self.headers.get("mcp-session-id", ""), self.headers["last-event-id"]
        if resumed == "1" and "leave" in session:
            rest_of(self.server.gate.send("/mcp", headers={"last-event-id": self.server.alias}))
            self.server.gate.send("/mcp", headers={"mcp-session-id": session}, method="DELETE")
        if (status := self.server.sessions.get(session, 200)) >= 400:
            return self.send("{}", status)
        self.begin_events()
        if "busy" in session and time.monotonic() < self.server.began + 7:
            return self.chunk("")
        if "pending" in session and not self.server.may_answer.is_set():
            return self.chunk("")
        result = {"isError": True} if "fails" in session else {}
        self.event({"result": result, "id": resumed} if resumed else {"method": "elicitation/create", "id": 7})
        self.chunk("")

    def answer(self, asked):
        session, sessions = self.headers["mcp-session-id"], self.server.sessions
        asked.setdefault("method", "a reply")
        if asked["method"] == "notifications/cancelled" and asked["params"]["requestId"] != 1:
            sessions[session] = 202
        if asked["method"] != "tools/call":
            return self.send("", sessions[session])
        sessions[session], text, self.close_connection = 200, "", True
        self.server.alias, self.server.began = asked["id"], time.monotonic()
        say = self.event if "events" in session else lambda it: self.send(json.dumps(it))
        for step in session.split():
            text = "x" * {"long": 300_000, "huge": 34 << 20}.get(step, len(text))
            match step:
                case "events":
                    self.begin_events()
                case "progress":
                    say(PROGRESS)
                case "result" | "error":
                    say({"id": asked["id"], "result": {"text": text, "isError": step == "error"}})
                case "refusal":
                    say({"id": asked["id"], "error": {"message": text, "code": -32602}})
                case "id":
                    self.chunk("id: 1\ndata:\n\n")
                case "stop":
                    sessions[session] = 503
                case "wait":
                    within(60, lambda: sessions[session] != 200)
                case "deaf":
                    self.server.may_answer.wait(120)
                case "work":
                    while sessions[session] == 200:
                        say(PROGRESS)
                        time.sleep(0.05)
                case "hang":
                    while sessions[session] == 200:
                        self.chunk(": ping\n\n")
                        time.sleep(0.05)
                case "forget":
                    sessions[session] = 404
                case "end":
                    self.chunk("")
                case "404" | "500":
                    self.send("{}", int(step))

    def end_headers(self):
        self.send_header("connection", "close")
        super().end_headers()


def call(tool):
    return {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": tool}}


def cost_of(gate, tool, steps):
    signer = gate.signer("/mcp", call(tool))
    before = int(gate.standing(signer)["standing"])
    text = rest_of(gate.send("/mcp", signer.header(10_000), call(tool), {"mcp-session-id": steps}))
    assert ("isError" in text) == ("result" in steps or "error" in steps), steps
    return int(gate.standing(signer)["standing"]) - before


def test_a_tool_is_charged_only_if_its_payer_has_its_response(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % ["lenient"])
    gate.api.sessions, gate.api.gate = {}, gate
    used = {(tool, steps): PRICE if is_paid else ("progress" in steps) * PRICE // 10 for tool, steps, is_paid in ROWS}
    assert {row: cost_of(gate, *row) for row in used} == used
    assert gate.standing(gate.signer("/mcp", call("a")))["credit"] == str(10_000 - sum(PRICE * it[2] for it in ROWS))


CANCELLATION = {"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}
STOPS = {"cancel": {"body": CANCELLATION}, "delete": {"method": "DELETE"}}


def two_gateways(fleet, shop, settings=SETTINGS):
    fleet.launch()
    gate = Gateway(fleet, Tools, store=shop.database.url()).start(settings % [])
    other = Gateway(fleet, name="other", port=8403, store=shop.database.url()).start(settings % [])
    gate.api.sessions = {}
    return gate, other


def test_a_stopped_tool_is_charged_if_it_works_on_and_else_pledged_and_a_lost_session_is_free(fleet, shop):
    gate, other = two_gateways(fleet, shop, SETTINGS.replace("= 5", "= 300"))
    cases = [(at, how, "events work result end", PRICE) for at in (gate, other) for how in STOPS]
    cases += [(gate, how, "events work progress end", PRICE) for how in STOPS]
    cases += [(other, "cancel", "events work progress end", PRICE)]
    cases += [(other, "delete", it, PRICE // 10) for it in ("wait 500", "events wait end")]
    with ThreadPoolExecutor() as threads:
        for at, how, steps, used in cases:
            cost = threads.submit(cost_of, gate, "a", session := f"{steps} {at.name} {how}")
            until("the tool to begin", lambda session=session: session in gate.api.sessions)
            at.send("/mcp", headers={"mcp-session-id": session}, **STOPS[how])
            assert cost.result() == used, session
    signer = gate.signer("/mcp", call("a"))
    credit = gate.standing(signer)["credit"]
    for steps in "events progress end", "forget 500", "events forget end", "events id progress forget end":
        assert cost_of(gate, "a", steps) == ("progress" in steps) * PRICE // 10, steps
        assert gate.standing(signer)["credit"] == credit, steps


def test_a_payer_that_gives_up_on_a_hung_tool_pays_nothing(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % [])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    assert cost_of(gate, "a", "result") == PRICE

    def give_up(session):
        headers, name, seqs = {"mcp-session-id": session}, new_call_id(), iter(range(1, 10_000))

        def order():
            return gate.ask("/mcp", signer.header(10_000, call=name, seq=next(seqs)), call("a"), headers)

        link = order()
        until("the tool to begin", lambda: session in gate.api.sessions)
        if "progress" in session:
            link.getresponse().close()
        if stop := STOPS.get(session.split()[-1]):
            assert gate.send("/mcp", headers=headers, **stop).status in (200, 202)
        link.close()
        told = until("the call's end", lambda: (it := order().getresponse()).status != 409 and settlement(it))
        until("the server to be told", lambda: gate.api.sessions[session] != 200)
        return int(told.get("amount") or told["extra"]["bill"]["charged"])

    cases = [f"{it} {how}" for it in ("wait", "events hang", "events progress hang") for how in (*STOPS, "close")]
    with ThreadPoolExecutor(len(cases)) as threads:
        assert dict(zip(cases, threads.map(give_up, cases), strict=True)) == dict.fromkeys(cases, 0)


def test_a_call_that_outlives_its_gateway_is_charged_once_its_response_is_fetched(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % [])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    with gate.send("/mcp", signer.header(PRICE), call("a"), {"mcp-session-id": "events id progress hang"}):
        fleet.kill("gate")
    gate.start(SETTINGS % [])
    assert gate.standing(signer)["credit"] == str(PRICE)
    assert '"id": 1 ' in rest_of(gate.send("/mcp", headers={"last-event-id": gate.api.alias}))
    until("the charge", lambda: gate.standing(signer)["credit"] == "0")


def test_a_call_whose_server_was_away_for_a_moment_is_charged_once_its_response_is_fetched(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % [])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    assert cost_of(gate, "a", "events id progress stop") == PRICE // 10
    assert gate.standing(signer)["credit"] == "10000"
    rest_of(gate.send("/mcp", headers={"last-event-id": gate.api.alias}))
    until("the charge", lambda: gate.standing(signer)["standing"] == str(PRICE))
    assert gate.standing(signer)["credit"] == str(10_000 - PRICE)


def test_one_price_buys_the_progress_of_eleven_tools_whose_polls_fail(fleet):
    fleet.launch()
    gate, parts = Gateway(fleet, Tools).start(SETTINGS % []), 0
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    for number in range(20):
        headers = {"mcp-session-id": f"events id progress stop end {number}"}
        if (answer := gate.send("/mcp", signer.header(PRICE), call("a"), headers)).status != 200:
            break
        parts += "progress" in rest_of(answer)
    assert (parts, answer.status, gate.standing(signer)["credit"]) == (11, 402, str(PRICE))


def test_a_question_that_is_left_unanswered_in_the_sessions_stream_pledges_a_tenth(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS.replace("= 5", "= 15") % [])
    gate.api.sessions = {}
    with ThreadPoolExecutor() as threads:
        used = threads.submit(cost_of, gate, "a", session := "events hang")
        until("the tool to begin", lambda: session in gate.api.sessions)
        rest_of(gate.send("/mcp", headers={"mcp-session-id": session}))
        assert used.result() == PRICE // 10


def test_a_stopping_gateway_polls_a_tool_to_its_response(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start("drain_s = 90\n" + SETTINGS.replace("= 5", "= 300") % [])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    gate.api.may_answer.clear()
    answer = gate.send("/mcp", signer.header(PRICE), call("a"), {"mcp-session-id": "events id progress end pending"})
    fleet.processes["gate"].terminate()
    until("the signal", lambda: gate.send("/mcp").status == 503)
    assert gate.send("/mcp", headers={"last-event-id": "1", "mcp-session-id": "pending"}).status == 200
    gate.api.may_answer.set()
    assert '"result"' in rest_of(answer)
    assert fleet.processes["gate"].wait(45) == 0
    assert gate.start(SETTINGS % []).standing(signer)["credit"] == "0"


def test_a_stopping_gateway_passes_a_reply_on_to_a_running_tool(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start("drain_s = 90\n" + SETTINGS % [])
    gate.api.sessions, session = {}, {"mcp-session-id": "events progress hang"}
    with gate.send("/mcp", gate.signer("/mcp", call("a")).header(PRICE), call("a"), session):
        fleet.processes["gate"].terminate()
        until("the signal", lambda: gate.send("/other").status == 503)
        assert gate.send("/mcp", body={"jsonrpc": "2.0", "id": 7, "result": {}}, headers=session).status == 200
    fleet.kill("gate")


def test_a_message_that_only_one_of_two_parses_takes_ends_no_gateway(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(SETTINGS % [] + '\nserver = "vllm"\nmodel = [{ name = "m", input = 1, output = 1 }]')
    odd = {"z": 1, "$serde_json::private::RawValue": "x"}
    for params in odd, dict(sorted(odd.items())):
        assert gate.send("/mcp", body={**call("a"), "method": "ping", "params": params}).status == 400
        question = {"model": "m", "input": "a", "reasoning": {}, "include": [params]}
        assert gate.send("/v1/responses", body=question).status == 400


def test_a_stop_at_any_gateway_reaches_a_tool_that_has_fallen_silent_and_is_free(fleet, shop):
    gate, other = two_gateways(fleet, shop, SETTINGS.replace("= 5", "= 300"))
    signer = gate.signer("/mcp", call("a"))
    cases = {f"events hang end {at.name} {how}": (at, how) for at in (gate, other) for how in STOPS}
    links = [gate.ask("/mcp", signer.header(10_000), call("a"), {"mcp-session-id": it}) for it in cases]
    until("the tools to begin", lambda: gate.api.sessions.keys() == cases.keys())
    time.sleep(10)
    for session, (at, how) in cases.items():
        assert at.send("/mcp", headers={"mcp-session-id": session}, **STOPS[how]).status in (200, 202)
    assert not any("data:" in rest_of(it.getresponse()) for it in links)
    assert [gate.standing(signer)[it] for it in ("credit", "standing")] == ["10000", str(4 * PRICE // 10)]


def test_no_flood_of_cancellations_hides_the_end_of_a_session(fleet, shop):
    gate, other = two_gateways(fleet, shop, SETTINGS.replace("= 5", "= 300"))
    gate.api.may_answer.clear()

    def flood(first):
        link, headers = HTTPConnection(other.address), {"mcp-session-id": "other"}
        for number in range(first, 4200, 42):
            body = {**CANCELLATION, "params": {"requestId": f"meterline-call-{number}"}}
            link.request("POST", "/mcp", json.dumps(body).encode(), headers)
            link.getresponse().read()

    gate.api.sessions["other"] = 202
    with ThreadPoolExecutor(43) as threads:
        cost = threads.submit(cost_of, gate, "a", session := "events deaf end")
        until("the tool to begin", lambda: session in gate.api.sessions)
        other.send("/mcp", headers={"mcp-session-id": session}, method="DELETE")
        list(threads.map(flood, range(42)))
        gate.api.may_answer.set()
        assert cost.result() == PRICE // 10


def test_a_polled_tool_can_be_cancelled_at_any_gateway(fleet, shop):
    gate, other = two_gateways(fleet, shop)
    gate.api.may_answer.clear()
    signer = gate.signer("/mcp", call("a"))
    for at in gate, other:
        headers = {"mcp-session-id": (session := f"events id end pending {at.name}")}
        answer = gate.send("/mcp", signer.header(10_000), call("a"), headers)
        at.send("/mcp", headers=headers, body=CANCELLATION)
        assert within(30, lambda session=session: gate.api.sessions[session] == 202)
        rest_of(answer)
    assert [gate.standing(signer)[it] for it in ("credit", "standing")] == ["10000", str(2 * PRICE // 10)]


def test_a_polled_tool_whose_server_then_loses_its_session_is_free(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % [])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    gate.api.may_answer.clear()
    headers = {"mcp-session-id": (session := "events id end pending")}
    answer = gate.send("/mcp", signer.header(PRICE), call("a"), headers)
    assert answer.readline() == b"id: 1\n"
    gate.api.sessions[session] = 404
    assert '"result"' not in rest_of(answer)
    assert [gate.standing(signer)[it] for it in ("credit", "standing")] == [str(PRICE), "0"]


def test_a_polled_tools_error_is_free_under_free_errors(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % ["lenient"])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("lenient"))
    for session, charge in ("events id end fails", 0), ("events id end", PRICE):
        answer = gate.send("/mcp", signer.header(PRICE), call("lenient"), {"mcp-session-id": session})
        assert (settlement(answer)["amount"], '"result"' in rest_of(answer)) == (str(charge), True)


def test_a_response_that_can_no_longer_be_charged_is_withheld_from_a_resumed_stream(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % [])
    gate.api.sessions, signer = {}, gate.signer("/mcp", call("a"))
    for how, credit in ("retries", PRICE), ("has another seal", PRICE), ("spends the credit", 0):
        name, session = new_call_id(), {"mcp-session-id": f"events id progress hang {len(how)}"}
        with gate.send("/mcp", signer.header(PRICE, call=name, seq=1), call("a"), session):
            fleet.kill("gate")
        alias = gate.start(SETTINGS % []).api.alias
        if how == "retries":
            assert gate.send("/mcp", signer.header(PRICE, call=name, seq=2), call("a"), session).status == 410
        elif how == "has another seal":
            alias = alias[:-16] + "0" * 16
        else:
            assert gate.send("/mcp", signer.header(PRICE), call("a"), {"mcp-session-id": "result"}).status == 200
        resumed = json.loads(rest_of(gate.send("/mcp", headers={"last-event-id": alias})).removeprefix("data:"))
        assert ("result" in resumed, resumed["id"], gate.standing(signer)["credit"]) == (False, 1, str(credit)), how


def test_a_tool_whose_poll_failed_after_its_progress_is_charged_for_a_response_an_hour_later(fleet):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS % [])
    gate.api.sessions, signer, served = {}, gate.signer("/mcp", call("a")), new_call_id()
    failing = {"mcp-session-id": "events id progress stop end"}
    require("progress" in rest_of(gate.send("/mcp", signer.header(3 * PRICE), call("a"), failing)))
    alias, seqs = gate.api.alias, itertools.count(1)

    def repeat():
        payment = signer.header(3 * PRICE, call=served, seq=next(seqs))
        return gate.send("/mcp", payment, call("a"), {"mcp-session-id": "result"}).status

    require(repeat() == 200)
    fleet.kill("gate", how=signal.SIGTERM)
    an_hour_later = preloading(Path(__file__).with_name("clock_ahead.c"), fleet.folder)
    fleet.spawn("gate", f"gate gate.toml --http {fleet.monitor('gate')}", env=an_hour_later)
    until("the gateway", lambda: gate.log().count("listening on") == 2)
    until("the rows of that time to go", lambda: repeat() != 200)
    assert '"result"' in rest_of(gate.send("/mcp", headers={"last-event-id": alias}))
    assert within(30, lambda: fleet.metrics("gate")["till_owed"] == PRICE)


def test_a_client_that_only_listens_does_not_hold_up_a_stop(fleet):
    class Idle(Api):
        def do_GET(self):
            self.begin_events()
            self.rfile.read(1)

    fleet.launch()
    with Gateway(fleet, Idle).start("drain_s = 90\n" + SETTINGS % []).send("/mcp"):
        fleet.processes["gate"].terminate()
        assert fleet.processes["gate"].wait(45) == 0


def test_a_hung_tool_that_is_stopped_at_once_at_any_gateway_is_free(fleet, shop):
    gate, other = two_gateways(fleet, shop, SETTINGS.replace("= 5", "= 300"))
    signer = gate.signer("/mcp", call("a"))
    cases = [(at, how, it) for at in (other, gate) for how in STOPS for it in ("hang", "progress hang")]
    for number, (at, how, steps) in enumerate(cases, 1):
        headers = {"mcp-session-id": (session := f"events {steps} end {at.name} {how}")}
        link = gate.ask("/mcp", signer.header(10_000), call("a"), headers)
        until("the tool to begin", lambda session=session: session in gate.api.sessions)
        begun = "progress" in steps and link.getresponse()
        at.send("/mcp", headers=headers, **STOPS[how])
        rest_of(begun or link.getresponse())
        free = {"credit": "10000", "standing": str(number * PRICE // 10)}
        assert within(30, lambda free=free: free.items() <= gate.standing(signer).items()), gate.standing(signer)


def test_a_cancellation_at_another_gateway_outlasts_a_restart_of_the_database(fleet, shop):
    gate, other = two_gateways(fleet, shop, SETTINGS.replace("= 5", "= 300"))
    headers = {"mcp-session-id": (session := "events work end")}
    with gate.send("/mcp", gate.signer("/mcp", call("a")).header(PRICE), call("a"), headers):
        shop.database.kill()
        assert other.send("/mcp", headers=headers, body=CANCELLATION).status in (200, 202)
        shop.database.start()
        assert within(30, lambda: gate.api.sessions[session] == 202)
