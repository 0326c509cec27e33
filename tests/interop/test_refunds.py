"""Unused credit goes back to its account's owner, once, from either store, and the books say so."""

import json
import sqlite3
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing
from pathlib import Path
from typing import Any

import pytest

from market import Market
from meterline import Balance, PaymentError, Wallet, paying_client
from processes import PATIENCE_S, pausing, reserve_port, until
from proxies import API_KEY, Proxy
from world import HERE, PROGRAM, Account, World

GATE = """
listen = "127.0.0.1:{port}"
upstream = "{upstream}"
network_file = ".meterline/network.toml"
key_file = "{name}.key"
claim_every_s = 1
server = "vllm"
model = [{{ name = "counter", input = 0, output = "$100 / 1M", prepay_percent = 100 }}]
"""
PATH = "/v1/chat/completions"
#: A call pays for 3,000 tokens, and uses ten.
BODY = {"model": "counter", "max_tokens": 3000, "messages": [{"role": "user", "content": "tag=refund tokens=10"}]}
COST, CREDIT, FEE = 1000, 299_000, 1000
LEFT = 1_000_000 - COST - CREDIT
PAYERS = 4


class Shop:
    """A new provider, with one gateway on a file or two on a database."""

    def __init__(self, market: Market, name: str) -> None:
        self.market, self.name = market, name
        self.upstream = market.spawn(f"{name}-upstream", "node", HERE / "servers/upstream.js").url
        with ThreadPoolExecutor() as threads:
            accounts = threads.submit(market.open_accounts, [1_000_000] * PAYERS)
            market.new_key(f"{name}.key")
            self.payee = market.run("keys", "new", f"{name}-payee.key")["public"]
            self.id = market.run("register", "--key", f"{name}.key", "--payee", self.payee)["provider"]
            self.accounts: list[Account] = accounts.result()
        self.fee_money = self.balance(f"{name}.key")
        self.database = market.databases.new("refunds") if name == "postgres" else None
        self.ports = [reserve_port() for _ in range(2 if self.database else 1)]
        self.urls = [f"http://127.0.0.1:{port}" for port in self.ports]
        self.gateways: list[Any] = []

    def restart(self, *settings: str) -> None:
        self.kill()
        lines = [f'store = "{self.database}"' if self.database else f'folder = "{self.name}"', *settings]
        for port in self.ports:
            name = f"{self.name}-{len(self.gateways)}"
            config = GATE.format(port=port, upstream=self.upstream, name=self.name) + "\n".join(lines)
            (self.market.folder / f"{name}.toml").write_text(config)
            self.gateways.append(self.market.spawn(name, PROGRAM, "gate", f"{name}.toml"))
            assert self.gateways[-1].url in self.urls

    def kill(self) -> None:
        for gateway in self.gateways:
            gateway.kill()

    @property
    def store(self) -> str | Path:
        return self.database or next((self.market.folder / self.name).glob("*/provider.receipts"))

    def open_refunds(self) -> Any:
        return self.market.run("refunds", "--key", f"{self.name}.key", "--receipts", self.store)["refunds"]

    def set_ceiling(self, amount: int) -> None:
        self.market.run("transfer", FEE, "--to", self.payee, "--key", ".meterline/spare.key")
        self.market.run("float", "--provider", self.id, "--ceiling", amount, "--key", f"{self.name}-payee.key")

    def balance(self, key: str | Path) -> int:
        return int(self.market.run("status", "--key", key)["balance"])

    def watch_owners(self) -> Callable[[], list[int]]:
        before = [self.balance(it.key) for it in self.accounts]
        return lambda: [self.balance(it.key) - was for it, was in zip(self.accounts, before, strict=True)]

    def call(self, account: Account, wallet: Wallet | None = None) -> Wallet:
        wallet = wallet or Wallet.from_key_file(account.key, account=account.id, per_run=1_000_000)
        with paying_client(wallet) as http:
            assert http.post(self.urls[0] + PATH, json=BODY, timeout=PATIENCE_S).status_code == 200
        return wallet


@pytest.fixture(scope="module", params=["file", "postgres"])
def shop(market: Market, request: pytest.FixtureRequest) -> Iterator[Shop]:
    shop = Shop(market, request.param)
    yield shop
    shop.kill()


def balance_at(wallet: Wallet, url: str) -> Balance | None:
    """A provider leaves it out if the ledger or the validators are slow to answer."""
    try:
        return wallet.balance(url)
    except PaymentError as error:
        if error.code != "meterline_busy":
            raise
        return None


def paused(market: Market, nodes: str) -> AbstractContextManager[None]:
    return pausing(*market.pids(nodes))


def test_each_client_gets_its_credit_back_once_through_kills_and_an_outage(
    market: Market, shop: Shop, tmp_path: Path
) -> None:
    (python, typescript, proxied, by_hand), gains = shop.accounts, shop.watch_owners()
    shop.set_ceiling(0)
    shop.restart()
    wallet = shop.call(python)
    assert until(lambda: balance_at(wallet, shop.urls[0]), "a balance") == Balance(LEFT, CREDIT)

    shop.restart()
    assert [(it.pending, it.error) for it in wallet.close() + wallet.close()] == [(CREDIT, None)] * 2
    agent = ["node", HERE / "agents/closing.js", typescript.key, typescript.id, shop.urls[-1] + PATH, json.dumps(BODY)]
    assert json.loads(subprocess.check_output(agent, timeout=PATIENCE_S)) == [LEFT, CREDIT, [[CREDIT, None]]]
    proxy = Proxy(tmp_path, to=shop.urls[0], key=proxied.key, account=proxied.id)
    process = market.spawn(f"{shop.name}-proxy", *proxy.command(), "--refund-on-stop")
    assert market.http.post(process.url + PATH, json=BODY, headers={"x-api-key": API_KEY}).status_code == 200
    process.child.terminate()
    assert process.child.wait(PATIENCE_S) == 0

    # While the provider cannot pay, the requests stand and the credit stays.
    shop.restart()
    shop.gateways[-1].prints("beyond the daily ceiling")
    assert [(it["amount"], it["transaction"]) for it in shop.open_refunds()] == [(CREDIT, None)] * 3

    # The ceiling would let it pay each of them twice.
    shop.set_ceiling(3 * PAYERS * CREDIT)
    until(lambda: sum(not it["transaction"] for it in shop.open_refunds()) < 3, "a transfer to begin")
    shop.restart()
    with paused(market, "ledger"):
        assert all(it.pending in (0, CREDIT) and not it.error for it in wallet.close())
        shop.kill()
    shop.restart()
    shop.call(by_hand)
    refund = market.run("refund", "--to", shop.urls[-1], "--key", by_hand.key)
    assert (refund["refunded"], refund["credit"]) == (CREDIT, 0)
    assert market.run("refund", "--to", shop.urls[0], "--key", by_hand.key)["refunded"] == 0
    until(lambda: not shop.open_refunds(), "the refunds to end")
    assert gains() == [CREDIT - FEE] * PAYERS
    assert market.run("float", "--provider", shop.id)["refunded"] == PAYERS * CREDIT

    # Idle credit goes back unasked, but only once a root holds the payment. The wallet goes on without its credit.
    shop.restart("refund_after_s = 2")
    with paused(market, "validator"):
        assert shop.call(python, wallet).spent == 2 * (COST + CREDIT)
        shop.gateways[-1].prints("refunds are waiting")
        assert [(it["amount"], it["transaction"]) for it in shop.open_refunds()] == [(CREDIT, None)]
    until(lambda: not shop.open_refunds(), "the idle credit to go back")
    assert gains() == [2 * (CREDIT - FEE)] + [CREDIT - FEE] * 3

    check_books(market, shop, calls=5)
    [paid] = market.run("statement", "--key", python.key)["providers"]
    assert (paid["account"], paid["provider"], paid["total"]) == (python.id, shop.id, 2 * (COST + CREDIT))


def test_a_restored_backup_does_not_refund_its_credit_a_second_time(market: Market, tmp_path: Path) -> None:
    shop = Shop(market, "restored")
    (refunded, owed, *_), gains = shop.accounts, shop.watch_owners()
    shop.restart()
    for account in refunded, owed:
        shop.call(account)
    store, files = Path(shop.store), ["--key=restored.key", "--receipts", shop.store]
    with closing(sqlite3.connect(store)) as database:
        database.execute("VACUUM INTO ?", [str(tmp_path / "backup")])

    def refund(account: Account) -> tuple[int, int]:
        said = market.run("refund", "--to", shop.urls[0], "--key", account.key)
        return said["refunded"], said["credit"]

    assert refund(refunded) == (CREDIT, 0)
    shop.kill()
    for file in store.parent.glob(f"{store.name}*"):
        file.unlink()
    (tmp_path / "backup").rename(store)
    market.run("forget-store", *files)
    shop.restart()
    assert refund(refunded) == refund(owed) == (0, CREDIT)

    shop.kill()
    signer = market.run("keys", "show", owed.key)["public"]
    assert market.run("refunds", "--release", signer, *files) == {"released": CREDIT}
    shop.restart()
    assert refund(owed) == (CREDIT, 0)
    assert gains()[:2] == [CREDIT - FEE] * 2
    shop.kill()


def check_books(market: Market, shop: Shop, calls: int) -> None:
    received = calls * (COST + CREDIT)
    until(lambda: shop.balance(f"{shop.name}-payee.key") == calls * COST, "the last claim")
    shop.kill()

    def fees() -> int:
        """The first two named the store and locked the counts of refunds, before it could note any."""
        return shop.fee_money - 2 * FEE - shop.balance(f"{shop.name}.key")

    # A killed gateway's last claim may still be on its way.
    fewest, books = fees(), market.run("books", "--receipts", shop.store, "--by=payer")
    assert 0 < fewest <= int(books["period"].pop("fees")) <= fees()
    assert books["reconciled"] and books["all_time"]["other_earnings"] == "0"
    assert {name: int(it) for name, it in books["period"].items() if it != "0"} == {
        "calls": calls,
        "sales": calls * COST,
        "refunds": calls * CREDIT,
        "received": received,
        "payouts": received,
    }
    assert {it["payer"]: int(it["refunds"]) // int(it["calls"]) for it in books["rows"]} == {
        it.id: CREDIT for it in shop.accounts
    }
    command = [PROGRAM, "books", "--receipts", shop.store, "--by=model", "--csv"]
    csv = subprocess.check_output(command, cwd=market.folder, text=True, timeout=PATIENCE_S)
    assert csv == f"model,calls,sales,written_off\ncounter,{calls},{calls * COST},0\n"


@pytest.mark.parametrize("middleware", ["express", "fastapi"])
def test_a_request_for_a_refund_passes_a_stock_middleware(
    world: World, account: Account, tag: str, middleware: str
) -> None:
    url, wallet = (
        f"{world.servers[middleware][0]}/work",
        Wallet.from_key_file(account.key, account=account.id, per_run=250),
    )
    with paying_client(wallet) as http:
        response = http.get(f"{url}?tag={tag}", timeout=PATIENCE_S)
    world.receipts.note(response.headers["payment-response"])
    assert [(it.pending, it.error) for it in wallet.close()] == [(0, None)]
    assert until(lambda: balance_at(wallet, url), "a balance") == Balance(1_000_000 - 250, 0)
    assert world.run("refund", "--to", url, "--key", account.key)["pending"] == 0
