"""Sites that try to take more than they earn from an agent, or to act as it. tests/interop has more of their lies."""

import asyncio
import json
import threading
from contextlib import suppress

import httpx
import openai
import pytest
import requests
from x402 import x402Client, x402ClientSync
from x402.http.clients import x402_httpx_transport

from meterline import Wallet, async_paying_client, paying_client
from meterline.x402 import ANY_LEDGER, ClientScheme
from parties import Gateway, Payer
from props import serving
from receipts import decode, encode
from world import HERE, PRICE, Account


@pytest.fixture(scope="module")
def site(world):
    return world.spawn("dishonest", "node", HERE / "servers/dishonest.js", world.network).url


@pytest.fixture
def wallet(account):
    return Wallet.from_key_file(account.key, account=account.id, per_run=5_100_000)


def test_one_get_cannot_take_the_budget(site, wallet):
    response = paying_client(wallet).get(f"{site}/impostor?price=4999000")
    assert (response.json()["error"]["code"], wallet.spent) == ("over_ceiling", 0)


def get_with_requests(wallet, url):
    scheme = ClientScheme(wallet)
    session = requests.Session()
    session.mount("http://", scheme.adapter(x402ClientSync().register(ANY_LEDGER, scheme)))
    return session.get(url)


def get_with_httpx(wallet, url):
    scheme = ClientScheme(wallet)
    transport = x402_httpx_transport(x402Client().register(ANY_LEDGER, scheme), scheme.transport())
    return asyncio.run(httpx.AsyncClient(transport=transport).get(url, follow_redirects=True))


def get_blocking(wallet, url):
    return paying_client(wallet).get(url, follow_redirects=True)


def get_async(wallet, url):
    return asyncio.run(async_paying_client(wallet).get(url, follow_redirects=True))


@pytest.mark.parametrize("get", [get_with_requests, get_with_httpx, get_blocking, get_async])
def test_one_get_cannot_take_the_budget_by_redirects(site, wallet, get):
    response = get(wallet, f"{site}/carousel?price=400000")
    assert (wallet.spent, response.json()["error"]["code"]) == (800_000, "over_ceiling")


@pytest.mark.parametrize("trick, code", [("endless", "overcharged"), ("wrong-sum", "false_bill")])
def test_a_gateway_cannot_take_more_than_a_call_can_cost(site, wallet, trick, code):
    client = openai.OpenAI(base_url=f"{site}/{trick}/v1", api_key="-", max_retries=0, http_client=paying_client(wallet))
    with pytest.raises(openai.APIError) as raised:
        list(client.chat.completions.create(model="counter", messages=[], stream=True))
    assert raised.value.code == code
    assert wallet.spent <= 1001


def test_a_site_cannot_relay_a_payment_to_a_real_provider(world, site, stand_in, wallet, account, tag):
    # The site's 402 names provider 0.
    gateway = Gateway(world, ".meterline/provider.key", stand_in, "generic", "", "")
    gateway.start()
    paying_client(wallet).get(f"{site}/relay?to={gateway.url}/work?tag={tag}")
    assert world.http.get(f"{site}/loot").json() == ["meterline_wrong_origin"]
    assert (world.charged(account), world.work(tag)["calls"]) == (0, 0)


def test_a_captured_payment_cannot_be_bound_anew(world, start_gateway, stand_in, account, tag):
    gateway = start_gateway(stand_in)
    victim = Payer(gateway, account)
    assert victim.buy_work("status=500").status_code == 500
    world.run("keys", "new", "thief.key")
    thief = Payer(gateway, Account(account.id, world.folder / "thief.key"))

    captured = world.payment(account, "https://evil.example", gateway.terms, total=PRICE + 1)
    binding = captured["payload"]["order"]
    own_binding = decode(thief.header(gateway.terms, PRICE + 1, PRICE))["payload"]["order"]
    attempts = [
        (binding, "meterline_wrong_origin"),
        (None, "meterline_no_binding"),
        ({**binding, "origin": gateway.url}, "meterline_bad_binding"),
        (own_binding, "meterline_bad_signature"),
    ]
    for captured["payload"]["order"], code in attempts:
        headers = {"payment-signature": encode(captured), "host": "evil.example"}
        response = world.http.get(f"{gateway.url}/work?tag={tag}", headers=headers)
        settlement = decode(response.headers["payment-response"])
        assert (settlement["errorReason"], settlement["extra"]) == (code, {}), "it learns nothing of the account"
    assert (world.charged(account), gateway.metric("till_owed"), world.work(tag)["calls"]) == (PRICE, PRICE, 0)


def read_one_event_blocking(wallet, url):
    with paying_client(wallet).stream("POST", url, json={"model": "tiny"}) as stream:
        next(stream.iter_lines())


def read_one_event_async(wallet, url):
    async def read():
        async with async_paying_client(wallet).stream("POST", url, json={"model": "tiny"}) as stream:
            await anext(stream.aiter_lines())

    asyncio.run(read())


@pytest.mark.parametrize("read", [read_one_event_blocking, read_one_event_async])
@pytest.mark.parametrize("endless", ["head", "body"])
def test_a_stream_can_be_closed_whatever_the_site_answers_to_its_payment(world, wallet, monkeypatch, read, endless):
    if endless == "head":
        monkeypatch.setattr("meterline.transport.PAYMENT_WAIT_S", 0.5, raising=False)
    model = dict.fromkeys(["input", "cached", "written", "fee", "templateTokens", "prepayPercent"], 0)
    model |= {"output": 1_000_000, "context": 1000, "maxOutput": 1000}
    terms = {"scheme": "batch-settlement", "network": world.network, "asset": "meterline", "payTo": "0"}
    terms |= {"amount": "1000", "extra": {"pricesId": "1"}}
    is_over = threading.Event()

    def answer(handler):
        handler.read_body()
        is_payment = "meterline-call" in handler.path
        if not handler.headers["payment-signature"]:
            handler.begin(status=402, payment_required=encode({"accepts": [terms]}))
            return handler.wfile.write(json.dumps({"prices": {"format": "chat", "models": {"tiny": model}}}).encode())
        if is_payment and endless == "head":
            handler.wfile.write(b"HTTP/1.1 200 OK\r\nslow: ")
        else:
            handler.begin("text/event-stream", payment_response=encode({"success": True}))
        if not is_payment:
            order = decode(handler.headers["payment-signature"])["payload"]["order"]
            need = {"url": f"/?meterline-call={order['call']}", "amount": "1", "limit": str(int(order["limit"]) + 1)}
            handler.wfile.write(f": meterline {json.dumps({'need': need})}\n\n".encode())
        with suppress(ConnectionError):
            while not is_over.wait(0.1):
                handler.wfile.write(b"a" if is_payment else b": still here\n\n")

    with serving(answer) as site:
        reader = threading.Thread(target=read, args=[wallet, site])
        reader.start()
        reader.join(20)
        is_stuck = reader.is_alive()
        is_over.set()
    assert not is_stuck
