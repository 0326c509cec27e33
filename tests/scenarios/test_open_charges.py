"""Open bugs in which a payer is charged for more than it asked for or got."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx2

from callers import Facilitator
from fleet import PRICE, Fleet, require, until, within
from gateways import Api, Gateway
from meterline import Wallet, paying_client
from meterline.messages import decode_header, encode_header
from test_named_calls import name
from test_silent_requests import start_proxy
from test_tool_charges import SETTINGS, Tools, call


def test_a_duplicate_of_a_call_that_runs_behind_a_facilitator_does_not_run(fleet: Fleet) -> None:
    class Service(Api):
        def do_GET(self) -> None:
            headers = {"payment_required": encode_header({"accepts": [facilitator.terms]})}
            if not (payment := self.headers["payment-signature"]):
                return self.send("{}", 402, **headers)
            settlement = facilitator.settle(decode_header(payment))
            if settlement["success"]:
                runs.append(payment)
                until("the test's end", lambda: has_ended, 120)
            self.send("{}", 200 if settlement["success"] else 402, payment_response=encode_header(settlement))

    def ask() -> None:
        wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10 * PRICE)
        with paying_client(wallet) as client:
            client.get(origin, headers={"idempotency-key": key}, timeout=90)

    fleet.launch()
    origin, key, runs, has_ended = f"http://{fleet.host}:8000", name(), [], False
    facilitator = Facilitator(fleet, options=f"--origin {origin}")
    facilitator.terms |= {"maxTimeoutSeconds": 300, "extra": {"paymentFlow": "escrow"}}
    fleet.start_api(Service)
    with ThreadPoolExecutor(2) as threads:
        try:
            threads.submit(ask)
            until("the first run", lambda: runs)
            threads.submit(ask)
            assert not within(10, lambda: len(runs) > 1)
        finally:
            has_ended = True


def test_a_stopping_proxy_gives_a_polled_tools_response_to_its_client(fleet: Fleet) -> None:
    def resume() -> str:
        try:
            return proxy.get("/mcp", headers={**session, "last-event-id": "1"}).text
        except httpx2.TransportError as error:
            return repr(error)

    fleet.launch()
    gate = Gateway(fleet, Tools).start(SETTINGS.replace("= 5", "= 300") % [])
    gate.api.sessions, proxy = {}, start_proxy(fleet, gate.url)
    session = {"mcp-session-id": "events id progress deaf end"}
    require('"result"' in resume())
    gate.api.may_answer.clear()
    with proxy.stream("POST", "/mcp", json=call("a"), headers=session) as answer:
        fleet.processes["proxy"].send_signal(signal.SIGTERM)
        within(2, lambda: '"result"' not in resume())
        gate.api.may_answer.set()
        text = ""
        with suppress(httpx2.TransportError):
            text = answer.read().decode()
    assert '"result"' in text or '"result"' in resume()
