"""Open bugs by which a wallet's call fails or waits, uncharged."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx2
import pytest

from fleet import until, within
from gateways import CHAT, Gateway
from meterline import PayingTransport, Wallet, paying_client
from test_tool_charges import SETTINGS, Tools, call


def wallet_of(fleet):
    return Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**7)


def outlasts_a_lost_instance(fleet, trigger, method, **options):
    errors = [httpx2.Response(502)] * trigger

    class Balancer(httpx2.HTTPTransport):
        def handle_request(self, request):
            return errors.pop() if errors else super().handle_request(request)

    fleet.launch()
    gate = Gateway(fleet).start('route = [{ path = "/work", per_request = 250 }]')
    with httpx2.Client(transport=PayingTransport(wallet_of(fleet), Balancer()), timeout=90) as client:
        return client.request(method, f"{gate.url}/work", **options).is_success


def test_the_request_that_learns_a_price_outlasts_a_lost_instance(fleet, trigger):
    """Trigger: the load balancer loses the first request."""
    assert outlasts_a_lost_instance(fleet, trigger, "GET")


@pytest.mark.xfail(reason="known bug: journal/bugs/wallets/unpaid-request-is-not-repeated.md")
def test_a_post_that_learns_a_price_outlasts_a_lost_instance(fleet, trigger):
    """Trigger: the load balancer loses the first request."""
    assert outlasts_a_lost_instance(fleet, trigger, "POST", json={})


@pytest.mark.xfail(reason="known bug: journal/bugs/gateways/streams-queue-by-their-highest-cost.md")
def test_a_short_stream_starts_beside_another_whose_limit_is_high(fleet, trigger):
    """Trigger: the two limits together are above the deposit."""
    fleet.launch()
    model = f'{{ name = "m", input = 0, output = "$100 / 1M", max_output = {6000 if trigger else 600} }}'
    gate = Gateway(fleet).start(f'server = "vllm"\nmodel = [{model}]')
    gate.api.may_answer.clear()
    asked = {"json": {"model": "m", "stream": True, "messages": [{"role": "user", "content": "a"}]}, "timeout": 5}
    with paying_client(wallet_of(fleet)).stream("POST", gate.url + CHAT, **asked):
        with paying_client(wallet_of(fleet)).stream("POST", gate.url + CHAT, **asked) as second:
            assert second.is_success


def test_a_tool_stops_soon_after_its_client_has_closed_its_stream(fleet, trigger):
    """Trigger: the call goes through a gateway."""

    class Watched(Tools):
        def do_POST(self):
            super().do_POST()
            ended.append(True)

    fleet.launch()
    gate, ended = Gateway(fleet, Watched).start(SETTINGS.replace("= 5", "= 300") % []), []
    gate.api.sessions, url = {}, f"{gate.url if trigger else f'http://{fleet.host}:8000'}/mcp"
    with paying_client(wallet_of(fleet)).stream("POST", url, json=call("a"), headers={"mcp-session-id": "events work"}):
        pass
    assert within(10, lambda: ended)


@pytest.mark.xfail(reason="known bug: journal/bugs/wallets/question-after-a-break-is-not-seen.md")
def test_a_client_whose_connection_drops_sees_a_later_question_or_the_break(fleet, trigger):
    """Trigger: the connection drops before the question."""

    class Asking(Tools):
        def answer(self, asked):
            self.begin_events()
            self.chunk("id: 1\ndata:\n\n")
            self.event({"method": "notifications/progress"})
            within(60, lambda: has_begun)
            self.event({"id": 7, "method": "elicitation/create"})
            self.server.may_answer.wait(120)
            self.event({"id": asked["id"], "result": {}})
            self.chunk("")

    def listen():
        with suppress(httpx2.TransportError), client.stream("POST", f"{gate.url}/mcp", json=call("a")) as answer:
            for line in answer.iter_lines():
                if "progress" in line and not has_begun:
                    if trigger:
                        answer.extensions["network_stream"].get_extra_info("socket").shutdown(socket.SHUT_RDWR)
                    has_begun.append(True)
                if "elicitation" in line:
                    break

    fleet.launch()
    gate, has_begun = Gateway(fleet, Asking).start(SETTINGS.replace("= 5", "= 300") % []), []
    gate.api.may_answer.clear()
    with paying_client(wallet_of(fleet)) as client, ThreadPoolExecutor() as threads:
        try:
            listening = threads.submit(listen)
            until("the tool", lambda: has_begun)
            assert within(5, listening.done)
        finally:
            gate.api.may_answer.set()
