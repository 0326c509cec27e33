"""A provider holds no receipt that it could not present."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from protocol import Key

from callers import Signer
from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, until, within


def open_payers(fleet, gate, count):
    """Returns a function by which payer `n` buys a call, with a total of so many prices."""
    seeds = [os.urandom(32) for _ in range(count)]
    (fleet.folder / "signers").write_text("\n".join(Key(it).public for it in seeds))
    opened = fleet.do("accounts open signers --deposit 100000 --hub 0 --key other.key")
    accounts, terms, signers = dict(line.split(",")[:2] for line in opened.splitlines()), fleet.offer(gate), []
    for n, seed in enumerate(seeds):
        (file := fleet.folder / f"{n}.key").touch(0o600)
        file.write_text(seed.hex())
        signers.append(Signer(fleet, terms, gate, n, accounts[Key(seed).public].removeprefix("0/")))
    fleet.reach(fleet.height() + 2)
    return lambda n, total=1: fleet.buy(gate, signers[n].header(total * PRICE, seq=0))[0]


@pytest.mark.parametrize("store", ["a file", "a database"])
def test_no_pair_is_taken_without_a_fee_to_present_it(fleet, shop, store):
    fleet.launch()
    start = fleet.gate if store == "a file" else lambda: shop.start(0)
    buy = open_payers(fleet, gate := start(), 5)
    fleet.sell(gate), fleet.claim(), fleet.leave_fees(5)
    fleet.reach(fleet.height() + 2)
    fleet.kill(*VALIDATORS)
    name = "gate" if store == "a file" else shop.names[0]
    fleet.kill(name), start()
    taken = [buy(n) for n in range(5)]
    assert taken[-2:] == [503, 503] and taken == sorted(taken) and taken.count(200) >= 2
    # A restart forgets none, and a pair that has its fee goes on.
    fleet.kill("gate" if store == "a file" else shop.names[0]), start()
    assert (buy(4), buy(0, 2)) == (503, 200)
    assert fleet.metrics("gate" if store == "a file" else shop.names[0])["till_lacks_fees"] == 1
    fleet.do(f"transfer {10 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert within(20, lambda: buy(4) == 200)
    fleet.kill("hub0-0"), fleet.start(*VALIDATORS), fleet.freeze()
    assert within(60, lambda: fleet.earned() == (taken.count(200) + 3) * PRICE)


@pytest.mark.parametrize("trouble", ["they come together", "the ledger is away"])
def test_first_payments_do_not_share_the_last_fees(fleet, trouble):
    fleet.launch()
    buy = open_payers(fleet, gate := fleet.gate(), 8)
    fleet.sell(gate), fleet.claim(), fleet.leave_fees(5)
    fleet.kill(*VALIDATORS, "gate"), fleet.gate()
    if trouble == "the ledger is away":
        fleet.kill("ledger-0")
        taken = list(map(buy, range(8)))
    else:
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        with ThreadPoolExecutor(8) as threads:
            answers = threads.map(buy, range(8))
            time.sleep(1.5)
            fleet.kill("hub0-0", how=signal.SIGCONT)
            taken = list(answers)
    assert set(taken) == {200, 503} and taken.count(200) <= 3, taken


def test_claims_leave_a_fee_for_each_open_pair(fleet):
    """A root has earnings to claim, and then more pairs are open than the 50 fees that are always kept."""
    fleet.launch()
    buy = open_payers(fleet, gate := fleet.gate(), 60)
    fleet.sell(gate)
    until("the root", lambda: fleet.json("statement --key payer.key")["lines"][0]["sealed"])

    def sell_to_all():
        with ThreadPoolExecutor(8) as threads:
            assert set(threads.map(buy, range(60))) == {200}

    fleet.lose_the_hub(sell_to_all)
    fleet.kill("gate"), fleet.leave_fees(62), fleet.gate(settings="claim_every_s = 1")
    until("the claim", lambda: "claims wait for money" in fleet.log("gate") or fleet.earned())
    assert (fleet.balance("shop"), fleet.earned()) == (62 * FEE, 0)
    fleet.do(f"transfer {2 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert within(60, lambda: fleet.earned() == PRICE)


def test_an_instance_presents_from_a_read_only_primary(fleet, shop):
    fleet.launch()
    gate = shop.start(0)
    fleet.lose_the_hub(lambda: shop.sell(gate, 1))
    shop.database.configure("default_transaction_read_only = on")
    shop.database.kill(), shop.database.start()
    until("the outage", lambda: shop.readiness(0)[0] != 200)
    fleet.freeze()
    assert within(60, lambda: fleet.balance("payee") == PRICE)


# known limit: journal/bugs/stores/receipts-that-nobody-presents.md
@pytest.mark.parametrize("obstacle", ["no fees", "a lost store"])
def test_a_dead_hub_costs_at_most_the_cap_when_nobody_presents(fleet, shop, obstacle):
    fleet.launch(SHORT_WINDOW)
    shop.sell(gate := fleet.gate(settings=f"cap = {4 * PRICE}"), 1)
    until("the root", lambda: fleet.json("statement --key payer.key")["lines"][0]["sealed"])
    answers = []
    fleet.lose_the_hub(lambda: answers.extend(shop.buy(gate, total)[0] for total in range(2, 10)))
    if obstacle == "no fees":
        fleet.leave_fees(0)
    else:
        fleet.kill("gate"), shutil.rmtree(fleet.folder / "gate-data")
    fleet.reach(fleet.freeze() + 1)
    fleet.do(f"hub wind-up {fleet.as_owner()}")
    assert 0 < (1 + answers.count(200)) * PRICE - fleet.earned() <= 4 * PRICE
