"""A provider's watcher gets every receipt paid when a hub ends."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from callers import Signer
from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, require, until, within


def test_a_watcher_does_not_spend_its_fees_on_rows_that_are_paid(fleet, trigger):
    """Trigger: one of two payers is newer than the frozen root, so its receipt needs no proof.

    The validators are away for the first two thirds of the window. The hot key has three fees, and needs two."""
    fleet.launch("lease_s = 120\npresentation = 90\nbacklog = 2")
    gate = fleet.gate()
    fleet.sell(gate)
    if not trigger:
        fleet.json("deposit 1000 --key other.key")
    fleet.claim()
    fleet.kill(*VALIDATORS)
    time.sleep(4)
    if trigger:
        fleet.json("deposit 1000 --key other.key")
    terms = fleet.offer(gate)
    fleet.sell(gate, Signer(fleet, terms, gate, "other", 1).header(PRICE))
    fleet.sell(gate)
    fleet.kill("hub0-0")
    fleet.json(f"transfer {fleet.balance('shop') - 4 * FEE} --to {fleet.keys['other']} --key shop.key")
    closes = fleet.freeze()
    time.sleep(120)
    fees = fleet.balance("shop")
    fleet.start(*VALIDATORS)
    require(fleet.height() < closes - 15, "the validators came too late")
    fleet.reach(closes + 1)
    paid = fleet.balance("payee")
    assert paid == 3 * PRICE, f"paid {paid} of {3 * PRICE}; {fees} of 3000 was left when the validators returned"


def test_a_watcher_does_not_freeze_a_sound_hub_while_it_has_no_proofs(fleet, trigger):
    """Trigger: the gateway runs while all validators are away for a silence and a window. The hub is sound."""
    fleet.launch("lease_s = 20\nsilence = 14\npresentation = 12\nbacklog = 2")
    gate = fleet.gate()
    fleet.sell(gate)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    for _ in range(4):
        fleet.sell(gate)
    if not trigger:
        fleet.kill("gate", how=signal.SIGTERM)
    # The watcher freezes late, since it first waits for the validators.
    time.sleep(100)
    froze = "freezing it" in fleet.log("gate")
    fleet.start(*VALIDATORS)
    time.sleep(8)
    fleet.run("claim --wait --key shop.key")
    if froze:
        fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    refunded = fleet.json("exit --key payer.key")["payer"]["refunded"] if froze else 0
    paid = fleet.balance("payee")
    assert paid == 5 * PRICE, f"paid {paid} of {5 * PRICE}; its watcher froze the hub: {froze}; refunded {refunded}"


def test_exit_does_not_pay_again_for_rows_that_are_paid(fleet, trigger):
    """Trigger: the hot key gets four fees one at a time, and not all at once. Presenting takes three."""
    fleet.launch("lease_s = 120\npresentation = 62\nbacklog = 2")
    with ThreadPoolExecutor(24) as threads:

        def open_account(index):
            fleet.json(f"keys new signer{index}.key")
            account = fleet.json(f"deposit 1000 --signer signer{index}.key --key other.key")["account"]
            return fleet.run(f"pay 100 --to 0 --account {account} --key signer{index}.key").out.strip()

        vouchers = list(threads.map(open_account, range(70)))
        fleet.json(f"accept {fleet.voucher(1)} {fleet.request()} --key shop.key")
        fleet.claim()
        fleet.kill(*VALIDATORS)
        list(threads.map(lambda it: fleet.json(f"accept {it} {fleet.request()} --key shop.key"), vouchers))
        fleet.kill("hub0-0")
        fleet.start(*VALIDATORS)
        fleet.json(f"transfer {fleet.balance('shop') - FEE} --to {fleet.keys['other']} --key shop.key")
        closes, codes = fleet.freeze(), []
        for fees in [FEE] * 4 if trigger else [4 * FEE]:
            fleet.json(f"transfer {fees} --to {fleet.keys['shop']} --key other.key")
            said = fleet.run("exit --hub 0 --key shop.key")
            codes.append((said.code, fleet.balance("payee") - 1))
        require(fleet.height() < closes, "the window closed too soon")
        paid, left = fleet.balance("payee") - 1, fleet.balance("shop")
        assert paid == 7000, f"paid {paid} of 7000; {left} of 4000 is left for fees; (exit code, paid): {codes}"


def test_a_gateway_whose_key_was_replaced_stops_and_presents_with_the_new_one(fleet, trigger):
    """Trigger: the hot key is replaced while the hub is dead. The operator does as the gateway says."""
    fleet.launch(SHORT_WINDOW)
    gate = fleet.gate()
    fleet.sell(gate)
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    if trigger:
        for key in fleet.new_key("new"), fleet.keys["payee"]:
            fleet.do(f"transfer 100000000 --to {key} --key other.key")
        fleet.do("replace-key --provider 0 --new-key new.key --key payee.key")
        assert within(60, lambda: "has been replaced" in fleet.log("gate")), fleet.log("gate")
        assert fleet.processes["gate"].wait(60) == 1
        (fleet.folder / "new.key").replace(fleet.folder / "shop.key")
        fleet.gate()
    before = fleet.balance("payee")
    fleet.freeze()
    until("the receipt's payment", lambda: fleet.balance("payee") == before + PRICE)


def test_a_gateway_whose_key_was_replaced_finishes_the_calls_that_are_paid_for(fleet, trigger):
    """Trigger: the hot key is replaced while the API is at work. Else the gateway is told to stop."""
    fleet.launch()
    gate, has_begun, may_answer = fleet.gate(), threading.Event(), threading.Event()
    fleet.api.on_work = lambda: (has_begun.set(), may_answer.wait(120))
    for key in fleet.new_key("new"), fleet.keys["payee"]:
        fleet.do(f"transfer 100000000 --to {key} --key other.key")
    with ThreadPoolExecutor() as threads:
        call = threads.submit(fleet.get, f"{gate}/work", fleet.payment(gate), timeout=120)
        until("the API", has_begun.is_set)
        if trigger:
            replacing = threads.submit(fleet.do, "replace-key --provider 0 --new-key new.key --key payee.key")
            until("the gateway to notice", lambda: "has been replaced" in fleet.log("gate"))
        else:
            fleet.processes["gate"].terminate()
        may_answer.set()
        assert call.exception() is None and call.result() == (200, "work")
        require(not trigger or replacing.result())
    assert fleet.processes["gate"].wait(60) == int(trigger)
