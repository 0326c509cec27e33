"""Each row of the table in docs/mcp.md that says when a tool's call is charged."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import until, within
from gateways import Api, Gateway, rest_of

PRICE = 100
SETTINGS = 'upstream_timeout_s = 5\nroute = [{ path = "/mcp", tools = { a = 100, lenient = 100 }, free_errors = %s }]'
PROGRESS = {"method": "notifications/progress"}
#: The tool, what its server does, and whether that is charged.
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
    ("a", "events progress end", False),
    ("a", "events progress", False),
    ("a", "events wait", False),
    ("a", "events id end", True),
    ("a", "events id progress end leave", True),
    ("a", "events id stop end", False),
]


class Tools(Api):
    """A call's session is the steps that the server takes for it. After those it closes the connection."""

    def do_DELETE(self):
        self.server.sessions[self.headers["mcp-session-id"]] = 404
        self.send("")

    def answer(self, asked):
        session, sessions = self.headers["mcp-session-id"], self.server.sessions
        if asked["method"] == "notifications/cancelled":
            sessions[session] = 202
        if asked["method"] == "ping" and "leave" in session:
            self.server.gate.send("/mcp", headers={"mcp-session-id": session}, method="DELETE")
        if asked["method"] != "tools/call":
            return self.send("", sessions[session])
        sessions[session], text, self.close_connection = 200, "", True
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
    assert [(tool, steps) for tool, steps, is_paid in ROWS if cost_of(gate, tool, steps) != PRICE * is_paid] == []


@pytest.mark.parametrize("how", ["cancel", "end the session", "end it at another gateway"])
def test_a_tool_that_its_payer_stops_is_charged(fleet, shop, how):
    fleet.launch()
    store = shop.database.url() if "another" in how else None
    gate = other = Gateway(fleet, Tools, store=store).start(SETTINGS % [])
    if store:
        other = Gateway(fleet, name="other", port=8403, store=store).start(SETTINGS % [])
    gate.api.sessions = {}
    cancellation = {"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}
    stop = {"body": cancellation} if how == "cancel" else {"method": "DELETE"}
    with ThreadPoolExecutor() as threads:
        for steps in "wait 500", "events wait end", "events progress wait end":
            cost = threads.submit(cost_of, gate, "a", steps)
            until("the tool to begin", lambda steps=steps: steps in gate.api.sessions)
            other.send("/mcp", headers={"mcp-session-id": steps}, **stop)
            assert cost.result() == PRICE, steps
    assert cost_of(gate, "a", "events progress end") == 0
