"""Three gateways behind deploy/nginx.conf, which are changed while the official clients pay them."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import ThreadingHTTPServer

import pytest
import yaml
from anthropic import Anthropic
from openai import APIStatusError, OpenAI

from market import Handler, Market
from meterline import Wallet, paying_client
from processes import PATIENCE_S, Process, reserve_port, until
from receipts import decode
from servers import nginx_site
from world import HERE, PROGRAM, Agent, numbered, scrape

DEPLOY = HERE.parents[1] / "deploy"
GATE = """
listen = "127.0.0.1:{port}"
origins = ["{front}", "http://127.0.0.1:{port}"]
upstream = "{upstream}"
upstream_headers = {{ x-secret = "main" }}
network_file = ".meterline/network.toml"
key_file = "shop.key"
store = "{store}"
server = "vllm"
drain_s = 100
{more}
[[route]]
path = "/work"
per_request = {price}00
[[model]]
name = "counter"
input = 0
output = "${price} / 1M"
{models}
"""
KEY = "an-existing-customers-key"


class Shop:
    def __init__(self, market: Market) -> None:
        self.market, self.ports = market, [reserve_port() for _ in range(3)]
        self.url = f"http://127.0.0.1:{reserve_port()}"
        with ThreadPoolExecutor() as threads:
            list(threads.map(market.new_key, ["shop.key", "next.key", "cold.key"]))
        payee = market.run("keys", "show", "cold.key")["public"]
        self.provider = market.run("register", "--key", "shop.key", "--payee", payee)["provider"]
        market.upstream = market.spawn("upstream", "node", HERE / "servers/upstream.js").url
        self.store = market.databases.new("gates")
        self.gates = [self.start(index) for index in range(3)]
        assert all(gate.url for gate in self.gates)
        self.wallet = Wallet.from_key_file(market.account.key, account=market.account.id, per_run=5_000_000)

    def write(self, index: int, price: object = 2, more: str = "", models: str = "") -> None:
        places = {"port": self.ports[index], "front": self.url, "upstream": self.market.upstream, "store": self.store}
        config = GATE.format(price=price, more=more, models=models, **places)
        (self.market.folder / f"shop-{index}.toml").write_text(config)

    def start(self, index: int, **settings: str) -> Process:
        self.write(index, **settings)
        return self.market.spawn(f"shop-{index}-{len(self.market.processes)}", PROGRAM, "gate", f"shop-{index}.toml")

    def reload(self, index: int, **settings: object) -> str:
        """Returns what the gateway logs."""

        def outcomes() -> list[str]:
            return re.findall(r"(?:reloaded the|cannot reload).*\n", self.gates[index].log.read_text())

        self.write(index, **settings)
        before = len(outcomes())
        self.gates[index].child.send_signal(signal.SIGHUP)
        return until(lambda: outcomes()[before:], "the reload")[0]

    def restart(self, index: int, **settings: str) -> None:
        self.gates[index].stop()
        self.gates[index] = self.start(index, **settings)
        assert self.gates[index].url

    def start_nginx(self) -> None:
        site = nginx_site(self.url.removeprefix("http://"), [f"127.0.0.1:{port}" for port in self.ports])
        folders = "".join(f"{it}_temp_path nginx;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        head = "daemon off; master_process off; pid nginx.pid; error_log stderr notice; events {}"
        (self.market.folder / "nginx.conf").write_text(f"{head} http {{ access_log off; {folders}\n{site} }}")
        program = shutil.which("nginx", path=f"{os.environ['PATH']}:/usr/sbin")
        nginx = self.market.spawn("nginx", program, "-p", self.market.folder, "-c", "nginx.conf", "-e", "stderr")
        nginx.prints("nginx/")

    def openai(self, api_key: str = "unused") -> OpenAI:
        http = paying_client(self.wallet) if api_key == "unused" else None
        return OpenAI(base_url=f"{self.gates[0].url}/v1", api_key=api_key, http_client=http, max_retries=0)


@pytest.fixture(scope="module")
def running_shop(market: Market) -> Shop:
    return Shop(market)


@pytest.fixture
def shop(running_shop: Shop) -> Shop:
    """Its gateways know no earlier prices."""
    for index in range(3):
        running_shop.restart(index)
    return running_shop


@pytest.fixture
def other_model() -> Iterator[str]:
    """A model with a server of its own, which answers with the headers that it got."""

    def answer(handler: Handler) -> None:
        message = {"role": "assistant", "content": json.dumps(dict(handler.headers))}
        handler.reply({"choices": [{"message": message}], "usage": {"prompt_tokens": 1, "completion_tokens": 1}})

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.answer = answer
        threading.Thread(target=server.serve_forever, daemon=True).start()
        own = f'upstream = "http://127.0.0.1:{server.server_port}"\nupstream_headers = {{ x-own = "other" }}'
        yield f'[[model]]\nname = "other"\ninput = 0\noutput = "$7 / 1M"\n{own}'
        server.shutdown()


def headers_seen(client: OpenAI) -> dict[str, str]:
    question = {"model": "other", "messages": [{"role": "user", "content": "?"}]}
    answer = client.chat.completions.create(**question, extra_headers={"meterline-customer": "forged"})
    return json.loads(answer.choices[0].message.content)


def test_a_rolling_change_of_price_fails_no_call(shop: Shop, market: Market, tag: str) -> None:
    shop.start_nginx()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    stock = Agent(market, "stock", market.spawn("stock", sys.executable, HERE / "agents/agent.py", "x402", **pipes))
    ours = Agent(market, "ours", market.spawn("ours", "node", HERE / "agents/agent.js", "fetch", **pipes))
    calls = 0
    for old, new in [(2, 1), (1, 3)]:
        for index in range(3):
            assert "reloaded" in shop.reload(index, price=new)
            for agent in (stock, ours):
                results = agent.begin(market.account).get(*[f"{shop.url}/work?tag={tag}"] * 10)
                assert [it.complaint for it in results if not it.served] == []
                assert {int(decode(it.settlement)["amount"]) for it in results} <= {old * 100, new * 100, 200}
            assert [it.text for it in ours.stream(shop.url, tag, 5, count=5)] == [numbered(5)] * 5
            calls += 25
    assert market.work(tag)["calls"] == calls


def test_a_replaced_price_is_good_only_for_its_grace(shop: Shop, tag: str) -> None:
    http, url = paying_client(shop.wallet), shop.gates[0].url
    question = {"model": "counter", "max_tokens": 5, "messages": [{"role": "user", "content": f"tag={tag}"}]}

    def charges() -> list[int]:
        answers = [http.get(f"{url}/work"), http.post(f"{url}/v1/chat/completions", json=question)]
        return [int(decode(it.raise_for_status().headers["payment-response"])["amount"]) for it in answers]

    assert charges() == [200, 10]
    for price, grace_s, expected in [(4, 0, [400, 20]), (5, 600, [400, 20]), (1, 600, [100, 20])]:
        shop.reload(0, price=price, more=f"price_grace_s = {grace_s}")
        assert charges() == expected


def test_a_bad_file_changes_nothing(shop: Shop, market: Market) -> None:
    for settings, reason in [
        ({"price": '"'}, "TOML parse error"),
        ({"models": '[[route]]\npath = "/*"\nper_request = 0'}, "give the models away"),
        ({"models": 'upstream = "localhost:1"'}, "an address such as"),
        ({"more": "store_answers = false"}, "`store_answers` has changed, which needs a restart"),
        ({"more": 'api_key_file = "shop-0.toml"'}, "line 2"),
        ({"more": 'next_key_file = "missing.key"'}, "missing.key"),
    ]:
        outcome = shop.reload(0, **{"price": 9, **settings})
        assert "cannot reload" in outcome and reason in outcome
        assert market.terms(f"{shop.gates[0].url}/work")["amount"] == "200"


def test_a_model_has_its_own_server_and_is_listed(shop: Shop, other_model: str) -> None:
    shop.reload(0, models=other_model)
    seen = headers_seen(shop.openai())
    assert seen["x-own"] == "other" and not {"x-secret", "meterline-customer"} & seen.keys()
    listed = [(it.id, it.prices["output"]) for it in shop.openai().models.list()]
    assert listed == [("counter", "2000000"), ("other", "7000000")]
    assert [it.id for it in Anthropic(base_url=shop.gates[0].url, api_key="none").models.list()] == ["counter", "other"]


def test_a_customer_passes_unpaid_until_its_key_is_removed(shop: Shop, market: Market, other_model: str) -> None:
    keys, settings = market.folder / "customers", {"models": other_model, "more": 'api_key_file = "customers"'}
    keys.write_text(f"# By the month.\n{KEY} name=acme\n")
    shop.reload(0, **settings)
    seen = headers_seen(shop.openai(KEY))
    assert (seen["meterline-customer"], seen["authorization"]) == ("acme", f"Bearer {KEY}")
    for path, key, status in [("/work", KEY, 200), ("/work", KEY[:-1], 402), ("/work", "", 402), ("/count", KEY, 404)]:
        assert market.http.get(shop.gates[0].url + path, headers={"x-api-key": key}).status_code == status
    keys.write_text("")
    shop.reload(0, **settings)
    with pytest.raises(APIStatusError, match="402"):
        headers_seen(shop.openai(KEY))


def test_a_stream_outlasts_the_default_drain(shop: Shop, market: Market, tag: str) -> None:
    messages = [{"role": "user", "content": f"tag={tag} hold=10"}]
    stream = shop.openai().chat.completions.create(model="counter", messages=messages, max_tokens=300, stream=True)
    shop.gates[0].child.terminate()
    # A slower machine only makes this longer, which is harder.
    time.sleep(11)
    market.http.get(f"{market.upstream}/release?tag={tag}")
    assert "".join(it.choices[0].delta.content or "" for it in stream) == numbered(300)
    assert shop.gates[0].child.wait(PATIENCE_S) == 0


def test_a_slow_payment_says_where_its_time_went(shop: Shop) -> None:
    for threshold_ms, is_slow in [(3_600_000, False), (0, True)]:
        shop.restart(0, more=f"slow_payment_ms = {threshold_ms}")
        response = paying_client(shop.wallet).get(f"{shop.gates[0].url}/work").raise_for_status()
        timing = re.fullmatch(r"pay-hub;dur=\d+, pay-store;dur=\d+", response.headers.get("server-timing", ""))
        assert bool(timing) == is_slow
    shop.gates[0].prints(rf"a payment was slow call=\w{{32}} payer={shop.market.account.id} hub_ms=\d+ store_ms=\d+")


def test_the_kubernetes_settings_start_a_gateway_that_has_the_dashboards_metrics(shop: Shop, market: Market) -> None:
    config = next(yaml.safe_load_all((DEPLOY / "kubernetes.yaml").read_text()))["data"]["gate.toml"]
    places = {"listen": "127.0.0.1:0", "upstream": market.upstream, "store": shop.store}
    for name, value in {**places, "key_file": "shop.key", "network_file": ".meterline/network.toml"}.items():
        config = re.sub(rf"(?m)^{name} = .*", f'{name} = "{value}"', config)
    (market.folder / "pod.toml").write_text(config)
    pod = market.spawn("pod", PROGRAM, "gate", "pod.toml", "--http=127.0.0.1:0")
    monitor = "http://" + pod.prints(r"serving metrics and health address=(\S+)\s")[1]
    shown = set(re.findall(r"meterline_\w+", (DEPLOY / "grafana-gateway.json").read_text()))
    paying_client(shop.wallet).get(f"{shop.gates[0].url}/work").raise_for_status()
    until(lambda: market.http.get(f"{monitor}/metrics").status_code != 503, "the gateway to start")
    until(lambda: shown <= {name for name, *_ in scrape(monitor)}, f"the metrics {shown}")
    pod.stop()


def test_replacing_the_hot_key_fails_no_call(shop: Shop, market: Market, tag: str) -> None:
    """It comes last, since the other tests need the first key."""
    more, is_done = 'next_key_file = "next.key"', threading.Event()
    assert all("reloaded" in shop.reload(index, more=more) for index in range(3))

    def keep_calling(gate: Process) -> int:
        http, calls, was_done = paying_client(shop.wallet), 0, False
        while not was_done:
            was_done = is_done.wait(0.02)
            assert http.get(f"{gate.url}/work?tag={tag}").text == "work"
            calls += 1
        return calls

    with ThreadPoolExecutor(3) as threads:
        callers = threads.map(keep_calling, shop.gates)
        try:
            market.run("replace-key", "--provider", shop.provider, "--new-key", "next.key", "--key", "cold.key")
            assert all(gate.prints("the next hot key is in use") for gate in shop.gates)
            # The hub has read the replacement once it knows an account that was opened later.
            [later] = market.open_accounts([1000])
            assert market.charged(later) == 0
        finally:
            is_done.set()
        assert sum(callers) == market.work(tag)["calls"]
    shop.restart(0, more=more)
    assert keep_calling(shop.gates[0]) == 1
