"""A payment keeps the terms that it accepted, and a call its answer, whatever a reload changes."""

import signal

import pytest

from gateways import CHAT, Gateway, settlement
from meterline import new_call_id

ROUTE = 'route = [{ path = "%s", per_request = %d }]'
TOOL = 'route = [{ path = "/mcp", tools = { %s = %d } }]'
MODEL = 'server = "vllm"\nmodel = [{ name = "%s", input = 0, output = "$1 / 1M" }]'
CALL = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "search"}}
QUESTION = {"model": "tiny", "messages": [{"role": "user", "content": "hello"}]}


def test_a_call_costs_no_more_than_the_price_that_its_payment_accepted(fleet, trigger):
    """Trigger: the price rises, and the order's limit would allow the new one."""
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % ("/work", 250))
    signer = gate.signer("/work")
    if trigger:
        gate.reload(ROUTE % ("/work", 9000))
    assert settlement(gate.send("/work", signer.header(20_000, 10_000)))["amount"] == "250"


def test_a_removed_route_is_sold_within_the_grace_only_to_those_who_know_its_price(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % ("/work", 250))
    signer = gate.signer("/work")
    gate.reload(ROUTE % ("/v2", 250))
    assert [gate.send("/work", it).status for it in (signer.header(250), None)] == [200, 404]


@pytest.mark.parametrize(
    "path, body, before, changes",
    [
        ("/work", None, ROUTE % ("/work", 250), [ROUTE % ("/v2", 250), ROUTE % ("/work", 0)]),
        ("/mcp", CALL, TOOL % ("search", 250), [TOOL % ("other", 250), TOOL % ("search", 0)]),
        (CHAT, QUESTION, MODEL % "tiny", [MODEL % "other", ROUTE % ("/v2", 250)]),
    ],
    ids=["route", "tool", "model"],
)
def test_a_retry_gets_its_answer_although_its_item_is_no_longer_sold(fleet, trigger, path, body, before, changes):
    """Trigger: reloads remove the item, or make it free."""
    fleet.launch()
    gate = Gateway(fleet).start(before)
    signer, call = gate.signer(path, body), new_call_id()
    first = gate.send(path, signer.header(10_000, call=call, seq=1), body).read()
    for seq, settings in enumerate(changes, 2):
        if trigger:
            gate.reload(f"price_grace_s = 0\n{settings}")
        retry = gate.send(path, signer.header(10_000, call=call, seq=seq), body)
        assert (retry.status, retry.read(), len(gate.api.seen)) == (200, first, 1), settings


@pytest.mark.parametrize("is_shared", [False, True], ids=["file", "database"])
def test_replaced_prices_stay_good_through_a_restart(fleet, shop, is_shared):
    def prices(price):
        return f"{ROUTE % ('/work', price)}\n{(MODEL % 'tiny').replace('$1', f'${600 // price}')}"

    fleet.launch()
    gate = Gateway(fleet, store=shop.database.url() if is_shared else None).start(prices(200))
    route, model = gate.signer("/work"), gate.signer(CHAT, QUESTION)
    gate.reload(prices(300))
    fleet.kill("gate", how=signal.SIGTERM)
    gate.start(prices(300))
    assert settlement(gate.send("/work", route.header(20_000)))["amount"] == "200"
    assert settlement(gate.send(CHAT, model.header(20_000), QUESTION))["amount"] == "3"
    # A stock client pays no more than it is told, also at a gateway that still has the higher price.
    assert gate.signer(CHAT, QUESTION).terms["amount"] == model.terms["amount"]
    fleet.kill("gate", how=signal.SIGTERM)
    assert gate.start(f"price_grace_s = 0\n{prices(300)}").send("/work", route.header(20_000)).status == 402


@pytest.mark.parametrize("server", ["", 'upstream = "http://%s:8000", '], ids=["main server", "own server"])
def test_a_replaced_model_ends_no_grace_at_a_restart(fleet, server):
    def prices(model, price):
        models = (MODEL % model).replace("input", server.replace("%s", fleet.host) + "input")
        return models + "\n" + (ROUTE % ("/work", price)).replace("]", ', { path = "/chat", format = "chat" }]')

    fleet.launch()
    gate = Gateway(fleet).start(prices("tiny", 200))
    route, model = gate.signer("/work"), gate.signer("/chat", QUESTION)
    gate.reload(prices("other", 300))
    fleet.kill("gate", how=signal.SIGTERM)
    gate.start(prices("other", 300))
    assert gate.send("/work", route.header(20_000)).status == 200
    assert (gate.send("/chat", model.header(20_000), QUESTION).status == 200) == (not server)
