"""A store takes orders or bare vouchers, and no lasting command writes to a file that a gateway sells from."""

import signal
import sqlite3
from contextlib import closing

import pytest

from doors import set_door
from fleet import PRICE, until


@pytest.mark.parametrize("is_recorded", [True, False], ids=["new", "of an earlier release"])
@pytest.mark.parametrize("kind", ["file", "database"])
def test_accept_refuses_a_gateways_store_and_charges_nothing(fleet, shop, kind, is_recorded):
    fleet.launch()
    fleet.sell(shop.start(0) if kind == "database" else fleet.gate())
    fleet.kill(shop.names[0] if kind == "database" else "gate", how=signal.SIGTERM)
    if not is_recorded:
        set_door(shop.database if kind == "database" else fleet.store(), None)
    store = shop.database.url() if kind == "database" else fleet.store()
    said = fleet.run(f"accept {fleet.voucher(PRICE)} {fleet.request()} --key shop.key --receipts {store}")
    assert said.code == 1 and "takes a gateway's orders" in said.err, said
    assert fleet.spent() == PRICE


def test_a_gateway_refuses_a_store_of_bare_vouchers_and_leaves_it_to_them(fleet, shop):
    fleet.launch()
    shop.do(f"accept {fleet.voucher(PRICE)} {fleet.request()}")
    assert "takes bare vouchers" in shop.refusal()
    shop.do(f"accept {fleet.voucher(PRICE)} {fleet.request()}")


def test_neither_accept_nor_a_watcher_asks_for_the_write_lock_of_a_gateways_file(fleet):
    """The test holds that lock throughout, so a command that wanted it would never end."""
    fleet.launch()
    fleet.sell(gate := fleet.gate())
    lines = f"accept {fleet.voucher(1)} {fleet.request()}", "claim --watch"
    with closing(sqlite3.connect(fleet.store(), timeout=60)) as store:
        store.execute("BEGIN IMMEDIATE")
        for line in lines:
            said = fleet.run(f"{line} --key shop.key --receipts {fleet.store()}", seconds=30)
            assert said.code == 1 and "sells from" in said.err, said
    fleet.sell(gate)


def test_a_watcher_ends_when_a_gateway_starts_on_its_file(fleet):
    fleet.launch()
    fleet.sell(gate := fleet.gate())
    fleet.kill("gate")
    watcher = fleet.spawn("watcher", f"claim --watch --key shop.key --receipts {fleet.store()}")
    until("the watcher", lambda: "Watching" in fleet.log("watcher"))
    fleet.gate()
    assert watcher.wait(60) == 1 and "sells from" in fleet.log("watcher")
    fleet.sell(gate)
