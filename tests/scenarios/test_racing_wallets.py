"""Wallets that share a key or a budget at the same moment."""

from concurrent.futures import ThreadPoolExecutor

from fleet import PRICE
from gateways import CHAT, Gateway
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
