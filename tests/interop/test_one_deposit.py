"""A wallet keeps track of its deposit when that moves to another hub, and when several providers draw on it."""

import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from market import Market
from meterline import PaymentError, Wallet
from processes import until
from proxies import API_KEY, Proxy, code
from world import GATE, HERE, PRICE, PROGRAM, Account, Agent, Result, numbered


def start_gateway(market: Market, name: str) -> str:
    """A new provider's."""
    upstream = market.spawn(f"{name}-upstream", "node", HERE / "servers/upstream.js")
    market.new_provider(f"{name}.key")
    config = GATE.format(upstream=upstream.url, key=f"{name}.key", store=name).replace("store =", "folder =")
    (market.folder / f"{name}.toml").write_text(config)
    return market.spawn(name, PROGRAM, "gate", f"{name}.toml").url


@pytest.fixture(scope="module")
def agents(market: Market) -> list[Agent]:
    commands = {
        "python": [sys.executable, HERE / "agents/agent.py", "blocking"],
        "typescript": ["node", HERE / "agents/agent.js", "fetch"],
    }
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return [Agent(market, name, market.spawn(name, *command, **pipes)) for name, command in commands.items()]


def test_each_wallet_follows_its_account_to_another_hub_and_back_on_one_budget(
    market: Market, agents: list[Agent], tmp_path: Path
) -> None:
    deposit, budget = 100 * PRICE, 7 * PRICE
    gate, accounts = start_gateway(market, "shop"), market.open_accounts([deposit] * 3)
    proxy = Proxy(tmp_path, to=gate, key=accounts[-1].key, account=accounts[-1].id, budget=budget)
    proxied = market.spawn("proxy", *proxy.command()).url
    for agent, account in zip(agents, accounts, strict=False):
        agent.begin(account, per_run=budget)

    def call_with_each() -> list[str]:
        results = [agent.get(f"{gate}/work?tag=move")[0] for agent in agents]
        response = market.http.get(f"{proxied}/work?tag=move", headers={"x-api-key": API_KEY})
        texts = ["budget_spent" if "budget_spent" in it.complaint else it.text for it in results]
        return [*texts, response.text if response.is_success else code(response)[1]]

    def available(account: Account) -> int | None:
        try:
            return Wallet.from_key_file(account.key, account=account.id, per_run=0).balance(gate).available
        except PaymentError as error:
            assert error.code == "meterline_busy"
            return None

    def move(account: Account, hub: int, paid: int) -> Account:
        moved = market.run("move", "--account", account.id, "--to", hub, "--key", account.key)
        until(lambda: available(account) == deposit - paid, "the old id to lead to the deposit")
        new = Account(moved["account"], account.key)
        until(lambda: hub_available(new) == deposit - paid, "the new hub to read the deposit")
        return new

    def hub_available(account: Account) -> int | None:
        accounts = market.run("status", "--key", account.key)["accounts"]
        return next(it.get("available") for it in accounts if it["id"] == account.id)

    assert call_with_each() == ["work"] * 3
    for hub, paid in (1, PRICE), (0, 3 * PRICE):
        with ThreadPoolExecutor() as threads:
            accounts = list(threads.map(move, accounts, [hub] * 3, [paid] * 3))
        assert call_with_each() + call_with_each() == ["work"] * 6
    # The budget counts five calls, and the voucher that hub 1 refused. The one that hub 0 refused has since paid.
    rest = [call_with_each() for _ in range(3)]
    assert rest == [["work"] * 3] + [["budget_spent"] * 3] * 2
    assert [until(lambda it=it: hub_available(it), "the hub's word") for it in accounts] == [deposit - 6 * PRICE] * 3


def test_streams_at_two_providers_on_a_deposit_for_10_are_whole_or_not_started(
    market: Market, agents: list[Agent]
) -> None:
    with ThreadPoolExecutor() as threads:
        accounts = threads.submit(market.open_accounts, [3050] * len(agents))
        gates = [start_gateway(market, name) for name in ("first", "second")]
    call = {"way": "openai chat stream", "model": "counter", "max_tokens": 300, "prompt": "tag=two"}
    for agent, account in zip(agents, accounts.result(), strict=True):
        results = agent.begin(account).call(*[{**call, "url": gate} for gate in gates * 10])
        endings = (it == Result(numbered(300)) or (it.text, (it.error or "").split(":")[0]) for it in results)
        assert Counter(endings) == {True: 10, ("", "insufficient_funds"): 10}
        assert market.charged(account) == 3000
