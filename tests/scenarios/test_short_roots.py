"""A restored hub's root leaves a receipt out, and the sums of a shared count do not show it."""

import shutil
import signal
import time
from contextlib import suppress

import pytest

from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, require, until, within
from test_copies import TERM
from test_stores import instances


def short_root(fleet, sell, *stopped):
    fleet.kill(*VALIDATORS)
    time.sleep(3)
    data, copy = fleet.folder / "out/hub0-0/data", fleet.folder / "hub-copy"
    fleet.kill("hub0-0", **TERM)
    shutil.copytree(data, copy)
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    sell()
    fleet.kill(*stopped, **TERM)
    fleet.kill("hub0-0")
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    fleet.start(*VALIDATORS)
    fleet.spawn("hub0-0", "hub run out/hub0-0/node.toml --unsafe-skip-restart-barrier")


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_lost_answer_does_not_hide_a_short_root(fleet, trigger, how):
    """Trigger: a stopped or killed member has a lost answer. Else that payment was served."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(holder), fleet.sell(member)
    payment = fleet.payment(member, payer="other")
    if trigger:
        proxy.mutes_after = 3
        with suppress(TimeoutError):
            fleet.get(f"{member}/work", payment, timeout=1)
    else:
        fleet.sell(member, payment)
    fleet.kill("member", how=how)
    proxy.mutes_after = None
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE)
    short_root(fleet, lambda: fleet.sell(holder))
    if not within(40, lambda: fleet.balance("payee") == 4 * PRICE):
        start_member()
        within(40, lambda: fleet.balance("payee") == 4 * PRICE)
    said = fleet.run(f"statement --key shop.key --receipts {fleet.store('holder')}")
    assert fleet.balance("payee") == 4 * PRICE, f"paid {fleet.balance('payee')} of {4 * PRICE}; {said}"


def test_a_short_root_does_not_end_the_memory_of_a_former_member(fleet, trigger):
    """Trigger: `forget-store` is run, and the member stays stopped."""
    fleet.launch(SHORT_WINDOW)
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.claim()
    short_root(fleet, lambda: fleet.sell(member), "member", "holder")
    fleet.claim()
    files = f"--key shop.key --receipts {fleet.store('holder')}"
    if trigger:
        fleet.do(f"forget-store {files}")
    start_holder()
    time.sleep(6)
    fleet.freeze()
    said = fleet.run(f"exit --hub 0 {files}")
    assert said.code != 0 or fleet.balance("payee") == 2 * PRICE, f"paid {fleet.balance('payee')}; {said}"


def exit_with_a_hidden_receipt(fleet, trigger, what):
    """Returns what the last `exit` said, and what the provider was paid since the freeze."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    holder = fleet.gate("holder")
    fleet.sell(holder), fleet.sell(holder)
    voucher = fleet.voucher(PRICE, "other")
    proxy.mutes_after = 3
    fleet.spawn("accept", f"accept {voucher} --price {PRICE} --key shop.key --receipts {fleet.store('holder')}")
    time.sleep(6)
    until("the hub to take the voucher", lambda: fleet.metrics("hub0-0").get("hub_receipts_total") == 3)
    fleet.kill("accept")
    proxy.mutes_after = None
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    short_root(fleet, lambda: fleet.sell(holder))
    time.sleep(12)
    require(not fleet.status()["hubs"][0].get("frozen") and fleet.balance("payee") == 3 * PRICE, "it was not hidden")
    fleet.kill("holder", **TERM)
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
        fleet.gate("holder")
    elif not (is_away and what == "nobody"):
        said = fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store('holder')}")
    if is_away:
        fleet.reach(closes + 2)
        fleet.start(*VALIDATORS)
        said = fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store('holder')}")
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


def test_covered_receipts_leave_the_last_fee_to_another_stores_open_one(fleet, trigger):
    """Trigger: the hot key has one fee left. Else it has two."""
    fleet.launch(SHORT_WINDOW.replace("presentation = 20", "presentation = 40"))
    fleet.do("deposit 100000 --hub 0 --key other.key")
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(holder, fleet.payment(holder, payer="other"))
    fleet.claim()
    time.sleep(4)
    fleet.kill(*VALIDATORS)
    fleet.sell(member)
    fleet.kill("hub0-0")
    fleet.kill("member", "holder", **TERM)
    fees = 1 if trigger else 2
    fleet.do(f"transfer {fleet.balance('shop') - (fees + 1) * FEE} --to {fleet.keys['owner']} --key shop.key")
    closes = fleet.freeze()
    for name in "holder", "member":
        fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store(name)}")
    require(fleet.height() < closes, "the window was missed")
    fleet.reach(closes + 2)
    fleet.start(*VALIDATORS)
    fleet.run("exit --hub 0 --key payer.key")  # It settles what is reserved.
    assert fleet.balance("payee") == 2 * PRICE
