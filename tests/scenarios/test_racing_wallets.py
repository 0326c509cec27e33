"""Wallets that share a key or a budget at the same moment."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fleet import PRICE, until
from gateways import CHAT, Gateway
from meterline import Wallet, paying_client
from test_keys_charged_once import SETTINGS, STREAM, charged, sender
from test_lasting_budgets import node, python, two_providers


def test_twelve_wallets_race_with_one_key(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(SETTINGS)
    senders = [sender(fleet, gate, it) for it in ("python", "node")] * 6
    with ThreadPoolExecutor(12) as threads:
        streams = list(threads.map(lambda send: send(CHAT, STREAM, "job-1")[0], senders))
        writes = list(threads.map(lambda send: send("/work", {}, "job-2")[0], senders))
    assert (len(gate.api.seen), charged(gate)) == (2, 600 + PRICE) and 200 in streams and set(writes) == {200}


def test_sixteen_programs_race_for_one_budget_at_two_providers(fleet):
    urls, key = two_providers(fleet), fleet.folder / "payer.key"
    with ThreadPoolExecutor(16) as threads:
        runs = [threads.submit(run, key, url, 5 * PRICE) for url in urls * 4 for run in (python, node)]
    assert {it.result() for it in runs} <= {200, 402}
    assert fleet.spent() <= 5 * PRICE


def test_a_hubs_pause_costs_no_wallet_of_a_shared_account_its_ceiling(fleet):
    """The second wallet must not take the place of the first, whose voucher waits at the hub."""

    def buy():
        wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10 * PRICE, per_call=PRICE)
        with paying_client(wallet) as client:
            return client.get(f"{gate}/work").text, wallet.spent

    fleet.launch()
    fleet.sell(gate := fleet.gate())
    fleet.kill("hub0-0", how=signal.SIGSTOP)
    with ThreadPoolExecutor() as threads:
        first = threads.submit(buy)
        until("its voucher", lambda: fleet.metrics("gate")["till_undecided"])
        second = threads.submit(buy)
        time.sleep(3)
        fleet.kill("hub0-0", how=signal.SIGCONT)
        assert [first.result(), second.result()] == [("work", PRICE)] * 2
