"""Only the ledger can say which store it names, so no other store starts while it is away."""

import signal
from pathlib import Path

import pytest

from file_systems import preloading
from fleet import PRICE, until, within
from test_witnesses import spend_credit_that_a_snapshot_has


def ledger_of(fleet):
    return [name for name in fleet.folders if name.startswith("ledger")]


def restarts_within(seconds, fleet, **options):
    (fleet.folder / "gate.log").write_text("")
    fleet.spawn("gate", f"gate gate.toml --http {fleet.monitor('gate')}", **options)
    return within(seconds, lambda: "listening on" in fleet.log("gate"))


@pytest.mark.xfail(reason="known bug: journal/bugs/ledger/no-start-without-the-ledger.md")
def test_a_gateway_restarts_and_sells_while_the_ledger_is_away(fleet, trigger):
    fleet.launch()
    gate = fleet.gate()
    for _ in range(5):
        fleet.sell(gate), fleet.claim()
    payment = fleet.payment(gate)
    fleet.kill("gate", *ledger_of(fleet) * trigger)
    assert restarts_within(10, fleet), fleet.log("gate")
    assert fleet.buy(gate, payment)[0] == 200
    fleet.start(*ledger_of(fleet) * trigger)
    fleet.sell(gate), fleet.claim()
    assert fleet.balance("payee") == fleet.received() == 7 * PRICE


@pytest.mark.parametrize("store", ["a file", "a database"])
@pytest.mark.xfail(reason="known bug: journal/bugs/ledger/no-start-without-the-ledger.md")
def test_accept_takes_a_voucher_once_while_the_ledger_is_away(fleet, shop, trigger, store):
    fleet.launch()
    options = "--key shop.key" + f" --receipts {shop.database.url()}" * (store == "a database")
    fleet.do(f"accept {fleet.voucher(PRICE)} {fleet.request()} {options}")
    line = f"accept {fleet.voucher(PRICE)} --price {PRICE} {options}"
    fleet.kill(*ledger_of(fleet) * trigger, how=signal.SIGSTOP)
    for request, code in ("one", 0), ("one", 0), ("two", 1):
        assert (said := fleet.run(f"{line} --request {request}")).code == code, said


def test_an_old_copy_sells_nothing_while_the_ledger_is_away_and_is_refused_afterwards(fleet, shop):
    fleet.launch(relays=2)
    spend_credit_that_a_snapshot_has(shop)
    shop.kill(0), fleet.kill(*ledger_of(fleet)), shop.database.roll_back()
    shop.spawn(0)
    assert not within(8, lambda: "listening on" in shop.log(0))
    fleet.start(*ledger_of(fleet))
    assert not shop.has_started(0) and "a sale that it lacks" in shop.log(0)


def test_a_store_that_the_ledger_no_longer_names_takes_nothing_while_that_is_away(fleet):
    """Its successor has sold nothing, so no mark shows that there is one."""
    fleet.launch()
    fleet.sell(fleet.gate())
    fleet.kill("gate")
    fleet.do("forget-store --lost --key shop.key")
    fleet.gate("next", 8403)
    accept = f"accept {fleet.voucher(PRICE)} {fleet.request()} --key shop.key --receipts {fleet.store()}"
    fleet.kill(*ledger_of(fleet))
    assert not restarts_within(8, fleet) and fleet.run(accept).code != 0
    fleet.start(*ledger_of(fleet))
    until("its end", lambda: fleet.processes["gate"].poll())
    assert "listening on" not in fleet.log("gate") and fleet.spent() == PRICE


@pytest.mark.parametrize("doubt", ["a successor has sold", "no witness answers", "an hour has passed"])
def test_a_store_that_may_not_sell_waits_for_the_ledger(fleet, doubt):
    fleet.launch()
    fleet.sell(fleet.gate())
    fleet.kill("gate")
    if doubt == "a successor has sold":
        fleet.do("forget-store --lost --key shop.key")
        fleet.sell(fleet.gate("next", 8403))
    fleet.kill(*ledger_of(fleet), *["hub0-0"] * (doubt == "no witness answers"))
    later = preloading(Path(__file__).with_name("clock_ahead.c"), fleet.folder) if "hour" in doubt else None
    assert not restarts_within(8, fleet, env=later), fleet.log("gate")


def test_a_forgotten_database_waits_for_the_ledger(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), 1)
    shop.kill(0), shop.do("forget-store")
    fleet.kill(*ledger_of(fleet), how=signal.SIGSTOP)
    shop.spawn(0)
    assert not within(8, lambda: "listening on" in shop.log(0))
    fleet.kill(*ledger_of(fleet), how=signal.SIGCONT)
    assert shop.has_started(0)
    shop.sell(f"http://{fleet.host}:8402", 2)
