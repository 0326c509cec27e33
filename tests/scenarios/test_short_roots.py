"""A restored hub's root leaves a receipt out, and the provider's sums do not show it."""

import shutil
import time

import pytest

from doors import ORDERS, taking_bare_vouchers
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, require, until
from test_copies import TERM
from test_replaced_disks import adopt


def short_root(fleet, sell, *stopped):
    fleet.kill(*VALIDATORS)
    time.sleep(3)
    data, copy = fleet.folder / "out/hub0-0/data", fleet.folder / "hub-copy"
    fleet.kill("hub0-0", **TERM)
    shutil.copytree(data, copy)
    fleet.start("hub0-0")
    adopt(fleet, "hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    sell()
    fleet.kill(*stopped, **TERM)
    fleet.kill("hub0-0")
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    fleet.start(*VALIDATORS)
    fleet.spawn("hub0-0", "hub run out/hub0-0/node.toml --unsafe-skip-restart-barrier")


def exit_with_a_hidden_receipt(fleet, trigger, what):
    """Returns what the last `exit` said, and what the provider was paid since the freeze."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    gate = fleet.gate()
    fleet.sell(gate), fleet.sell(gate)
    voucher = fleet.voucher(PRICE, "other")
    fleet.kill("gate", **TERM)
    # The store never learns of this step, as if a program had submitted it past the gateway.
    with taking_bare_vouchers(fleet.store(), afterwards=ORDERS):
        proxy.mutes_after = 3
        line = f"accept {voucher} {fleet.request()} --price {PRICE} --key shop.key --receipts {fleet.store()}"
        fleet.spawn("accept", line)
        time.sleep(6)
        until("the hub to take the voucher", lambda: fleet.metrics("hub0-0").get("hub_receipts_total") == 3)
        fleet.kill("accept")
        proxy.mutes_after = None
    fleet.gate()
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    short_root(fleet, lambda: fleet.sell(gate))
    time.sleep(12)
    require(not fleet.status()["hubs"][0].get("frozen") and fleet.balance("payee") == 3 * PRICE, "it was not hidden")
    fleet.kill("gate", **TERM)
    if trigger and what == "replaced":
        fleet.do("forget-store --key shop.key")
        fleet.sell(fleet.gate("new", 8405), fleet.payment(f"http://{fleet.host}:8405", payer="other"))
        fleet.claim()
    before = fleet.balance("payee")
    is_away = trigger and what != "replaced"
    if is_away:
        fleet.kill(*VALIDATORS)
    closes = fleet.freeze()
    if is_away and what == "watcher":
        fleet.gate()
    elif not (is_away and what == "nobody"):
        said = fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    if is_away:
        fleet.reach(closes + 2)
        fleet.start(*VALIDATORS)
        said = fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    return said, fleet.balance("payee") - before


@pytest.mark.parametrize("what", ["replaced", "validators", "watcher"])
def test_a_hidden_receipt_is_presented(fleet, trigger, what):
    """Trigger: the store is replaced before the freeze, or the validators are away during the window.

    With "watcher", a gateway runs during the window, and `exit` does not.
    """
    said, paid = exit_with_a_hidden_receipt(fleet, trigger, what)
    assert paid == PRICE, said


def test_a_hidden_receipt_that_missed_the_window_is_reported(fleet, trigger):
    """Trigger: neither `exit` nor a watcher runs during the window."""
    said, paid = exit_with_a_hidden_receipt(fleet, trigger, "nobody")
    assert paid == PRICE or (said.code != 0 and f"{PRICE} is unpaid" in said.out), said
