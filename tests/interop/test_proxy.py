"""Clients that know nothing of Meterline pay a real gateway through the paying proxy."""

import json
import resource
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import islice
from pathlib import Path

import httpx
import pytest
from openai import OpenAI

from market import Market
from models import ways
from processes import PATIENCE_S, reserve_port, until
from proxies import API_KEY, Proxy, code, forget, write_secret
from world import GATE, HERE, PRICE, PROGRAM, Account, Result, numbered

AGENTS = {
    "python": [sys.executable, HERE / "agents/no_wallet.py"],
    "typescript": ["node", HERE / "agents/no_wallet.js"],
}


class Shop:
    """One gateway at a fixed address, with the routes and the model of the world's."""

    def __init__(self, market: Market, accounts: int) -> None:
        self.market, address = market, f"127.0.0.1:{reserve_port()}"
        market.upstream = market.spawn("upstream", "node", HERE / "servers/upstream.js").url
        config = GATE.replace("127.0.0.1:0", address).replace("store =", "folder =")
        config = config.format(upstream=market.upstream, key=".meterline/provider.key", store="gate")
        (market.folder / "gate.toml").write_text(config)
        self.start()
        self.accounts = market.open_accounts([1_000_000] * accounts)

    def start(self) -> None:
        self.gateway = self.market.spawn(f"gate-{len(self.market.processes)}", PROGRAM, "gate", "gate.toml")
        self.market.gate = self.gateway.url


@pytest.fixture(scope="module")
def shop(market: Market, request: pytest.FixtureRequest) -> Shop:
    return Shop(market, sum(test.path == request.path for test in request.session.items))


@pytest.fixture
def payer(shop: Shop) -> Account:
    return shop.accounts.pop()


@pytest.fixture
def proxy(market: Market, payer: Account, tmp_path: Path) -> Iterator[Proxy]:
    proxy = Proxy(tmp_path, to=market.gate, key=payer.key, account=payer.id)
    yield proxy
    proxy.kill()


def ask(language: str, proxy: Proxy, names: list[str], prompt: str) -> list[Result]:
    calls = [{"way": way, "url": proxy.url, "model": "counter", "prompt": prompt} for way in names]
    printed = subprocess.check_output([*AGENTS[language], json.dumps(calls)], timeout=PATIENCE_S)
    return [Result(**result) for result in json.loads(printed)]


@pytest.mark.parametrize("language", AGENTS)
def test_stock_clients_pay_with_only_a_base_url_and_a_key(
    market: Market, proxy: Proxy, payer: Account, tag: str, language: str
) -> None:
    process, names, started = proxy.start(), ways(language, ["whole", "stream"]), time.time()
    results = ask(language, proxy, names, f"tag={tag} tokens=600 batch=20")
    assert dict(zip(names, results, strict=True)) == dict.fromkeys(names, Result(numbered(600)))
    process.stop()

    paid, listed = market.charged(payer), proxy.payments()
    assert paid - market.credit(payer) == 600 * len(names)
    assert [(it["charged"], it["known"], it["provider"]) for it in listed["calls"]] == [("600", True, 0)] * len(names)
    assert listed["calls"][0]["request"] == f"POST {market.gate}/v1/chat/completions"
    assert all(started < datetime.fromisoformat(it["time"]).timestamp() < time.time() for it in listed["calls"])
    assert sum(int(it["signed"]) for it in listed["calls"]) == int(listed["signed"]["total"]) >= paid


def test_settings_work_as_people_type_and_save_them(market: Market, proxy: Proxy, payer: Account, tag: str) -> None:
    key = write_secret(proxy.folder / "signer.key", f"{payer.key.read_text().strip()}\r\n".encode("utf-8-sig"))
    proxy.api_keys.write_bytes(f"# ours\r\n{API_KEY} name=notepad\r\n".encode("utf-16"))
    del proxy.options["account"]
    to, network = market.gate.removeprefix("http://") + "/v1/", market.folder / ".meterline/network.toml"
    proxy.start(key=key, network=network, to=to, daily="$.0005", per_call="0.00025 USD")
    day = time.time() // 86_400
    assert code(proxy.get("/count")) == (402, "over_ceiling")
    assert [proxy.get(f"/work?tag={tag}").text for _ in range(2)] == ["work"] * 2
    assert market.charged(payer) == 2 * PRICE == int(proxy.payments()["keys"]["notepad"]["total"])
    assert "daily budget" in proxy.get(f"/work?tag={tag}").text or time.time() // 86_400 > day


def test_ten_kills_under_load_do_not_add_to_any_budget(market: Market, proxy: Proxy, payer: Account, tag: str) -> None:
    budget, small_budget, small_key = 2000 * PRICE, 100 * PRICE, "the-key-with-a-budget"
    proxy.api_keys.write_text(f"{API_KEY}\n{small_key} name=small budget={small_budget}\n")
    served: list[str] = []

    def spend(key: str) -> None:
        try:
            while (response := proxy.get(f"/work?tag={tag}{key == small_key}", key)).text == "work":
                served.append(key)
                if len(served) >= kill_at:
                    process.child.kill()
            assert code(response) == (402, "budget_spent")
        except httpx.TransportError:
            assert len(served) >= kill_at

    with ThreadPoolExecutor(16) as threads:
        for kills in range(11):
            process, kill_at = proxy.start(budget=budget), len(served) + (40 if kills < 10 else budget)
            list(threads.map(spend, [API_KEY, small_key] * 8))
            assert market.charged(payer) <= int(proxy.payments()["signed"]["total"])

    # All of the budget was paid, so no kill has wasted any of it on a voucher that never left.
    assert market.charged(payer) == budget
    assert 0 < served.count(small_key) <= market.work(f"{tag}True")["calls"] <= small_budget // PRICE
    assert budget // PRICE - 10 * 16 <= len(served) <= budget // PRICE


def test_retries_after_a_kill_neither_run_nor_pay_again(market: Market, proxy: Proxy, payer: Account, tag: str) -> None:
    proxy.api_keys.write_text(f"{API_KEY} budget={4 * PRICE}")
    proxy.start()
    path = f"/work?tag={tag}&together=5"
    headers = [{"idempotency-key": key} for key in "abcd"]
    with ThreadPoolExecutor(4) as threads:
        lost = [threads.submit(proxy.get, path, **it) for it in headers]
        until(lambda: market.work(tag)["calls"] == 4, "all calls to reach the API")
        proxy.kill()
        assert all(isinstance(it.exception(), httpx.TransportError) for it in lost)
    market.http.get(f"{market.upstream}/release?tag={tag}")
    process = proxy.start()
    assert [proxy.get(path, **it).text for it in headers] == ["work"] * 4
    process.stop()
    assert (market.work(tag)["calls"], market.charged(payer)) == (4, 4 * PRICE)
    assert [(int(it["charged"]), it["known"]) for it in proxy.payments()["calls"]] == [(PRICE, True)] * 4


def test_no_answer_is_given_twice_across_a_kill(market: Market, proxy: Proxy, tag: str) -> None:
    for calls in range(1, 11):
        proxy.start()
        assert proxy.get(f"/work?tag={tag}").text == "work"
        proxy.kill()
        assert market.work(tag)["calls"] == calls


@pytest.mark.parametrize("folder", ["old", "empty"])
def test_a_machine_that_has_forgotten_its_payments_renews_no_budget(
    market: Market, proxy: Proxy, payer: Account, tag: str, folder: str
) -> None:
    backup = proxy.state.with_suffix(".backup")
    for _ in range(2):
        process = proxy.start(budget=2 * PRICE)
        assert proxy.get(f"/work?tag={tag}").text == "work"
        process.stop()
        if not backup.exists():
            shutil.copytree(proxy.state, backup)
    forget(proxy.state)
    shutil.rmtree(proxy.state)
    if folder == "old":
        backup.rename(proxy.state)
        subprocess.check_output([PROGRAM, "adopt-state", "--state", proxy.state])
    process = proxy.start()
    assert code(proxy.get(f"/work?tag={tag}")) == (503, "state_unavailable")
    assert process.child.wait(PATIENCE_S) == 1 and "that this one lacks" in proxy.refusal_to_start()
    assert market.charged(payer) == 2 * PRICE


def test_proxies_that_share_an_account_have_a_budget_each(
    market: Market, proxy: Proxy, payer: Account, tag: str
) -> None:
    for name in "abab":
        proxy.start(state=proxy.state.with_suffix(f".{name}"), budget=2 * PRICE, own_budget=True)
        assert proxy.get(f"/work?tag={tag}").text == "work"
        proxy.kill()
    assert market.charged(payer) == 4 * PRICE

    # Each now signs totals that the other signs too.
    twin = Proxy(proxy.state.with_suffix(".a"), **proxy.options)
    try:
        twin.start(listen=twin.url, state=twin.folder, budget="1usd")
        proxy.start(budget="1usd")
        with ThreadPoolExecutor(8) as threads:
            assert set(threads.map(lambda it: it.get(f"/work?tag={tag}").text, [proxy, twin] * 50)) == {"work"}
    finally:
        twin.kill()
    assert market.charged(payer) - market.credit(payer) == 104 * PRICE


def test_a_killed_gateway_costs_only_time(market: Market, shop: Shop, proxy: Proxy, payer: Account, tag: str) -> None:
    proxy.start()
    with ThreadPoolExecutor(8) as threads:
        responses = threads.map(proxy.get, [f"/work?tag={tag}&together=9"] * 8)
        until(lambda: market.work(tag)["calls"] == 8, "all calls to reach the API")
        shop.gateway.child.kill()
        shop.gateway.child.wait()
        shop.start()
        market.http.get(f"{market.upstream}/release?tag={tag}")
        failed = [response for response in responses if response.text != "work"]
    # A stock client makes a new call after this status.
    assert all(code(response) == (502, "meterline_closed") for response in failed)
    assert all(proxy.get(f"/work?tag={tag}").text == "work" for _ in failed)
    assert market.charged(payer) - market.credit(payer) == 8 * PRICE


@pytest.mark.parametrize("language", AGENTS)
def test_a_stream_ends_with_an_error_at_its_keys_budget(
    market: Market, proxy: Proxy, payer: Account, tag: str, language: str
) -> None:
    proxy.api_keys.write_text(f"{API_KEY} name=intern budget=450")
    proxy.start()
    [result] = ask(language, proxy, ["openai chat stream"], f"tag={tag} tokens=900")
    assert result.error and "budget_spent" in result.error and "intern" in result.error
    tokens = result.text.count("é")
    assert result.text == numbered(tokens) and 0 < tokens <= market.charged(payer) <= 450


def test_parallel_streams_and_a_client_that_hangs_up_share_one_budget(
    market: Market, proxy: Proxy, payer: Account, tag: str
) -> None:
    process = proxy.start()
    client = OpenAI(base_url=f"{proxy.url}/v1", api_key=API_KEY, max_retries=0)

    def read(events: int | None) -> str:
        messages = [{"role": "user", "content": f"tag={tag} batch=10"}]
        with client.chat.completions.create(model="counter", messages=messages, max_tokens=500, stream=True) as stream:
            return "".join(it.delta.content or "" for event in islice(stream, events) for it in event.choices)

    with ThreadPoolExecutor(32) as threads:
        assert list(threads.map(read, [3] * 4 + [None] * 28))[4:] == [numbered(500)] * 28
    process.stop()
    listed = proxy.payments()
    assert len(listed["calls"]) == 32
    assert 28 * 500 < market.charged(payer) <= int(listed["signed"]["total"]) <= 32 * 500


def test_nothing_is_paid_that_a_full_disk_has_not_taken(market: Market, proxy: Proxy, payer: Account, tag: str) -> None:
    process, served = proxy.start(), 0
    resource.prlimit(process.child.pid, resource.RLIMIT_FSIZE, (4000, 4000))
    try:
        while proxy.get(f"/work?tag={tag}").text == "work":
            served += 1
    except httpx.TransportError:
        pass
    assert process.child.wait(PATIENCE_S) == 1 and "cannot write the state folder" in process.log.read_text()
    assert market.charged(payer) == served * PRICE > 0

    proxy.start()
    assert proxy.get(f"/work?tag={tag}").text == "work"
    assert market.charged(payer) == int(proxy.payments()["signed"]["total"]) == (served + 1) * PRICE
