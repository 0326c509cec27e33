"""Every step that a hub has taken ends as work or as credit, once, even if an answer is lost."""

import base64
import json
import os
import shutil
import signal
import sqlite3
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from borsh import a
from protocol import Key

from callers import ORIGIN, Facilitator, Ledger, Middleware, Signer, signer_for, told
from fleet import PRICE, require, until, within
from proxies import BreakFirst, Delay, MutesSome
from test_stores import instances


def lose_an_answer(fleet, proxy, gate, origin=None):
    """The hub takes a payment, a root holds it, and the gateway hears nothing. The proxy stays mute."""
    payment = fleet.payment(gate, origin=origin)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.claim()


def test_a_lost_answer_does_not_wait_for_a_member_that_was_stopped(fleet, trigger):
    """Trigger: the payer retries at the member, which is then stopped in order. The hub's answers are lost."""
    fleet.launch()
    proxy, origin = fleet.proxy_hub(), "https://shop.example"
    shared = f'origins = ["{origin}"]\ncount_%s = "{fleet.host}:8404"'
    gates = [fleet.gate("holder", 8402, shared % "listen"), fleet.gate("member", 8403, shared % "address")]
    for gate in gates:
        fleet.sell(gate, fleet.payment(gate, origin=origin))
    payment = fleet.payment(gates[0], origin=origin)
    proxy.mutes_after = 3
    for gate in gates[: 1 + trigger]:
        with suppress(TimeoutError):
            fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.claim()
    fleet.kill("member", how=signal.SIGTERM)
    require("awaits our tally" not in fleet.log("member"), "the member could not leave")
    fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None
    deadline = time.monotonic() + 100
    while fleet.received("holder") < 2 * PRICE and time.monotonic() < deadline:
        time.sleep(1)
    paid, received = fleet.balance("payee"), fleet.received("holder") + fleet.received("member")
    assert paid == received, f"the payer paid {paid}, and has work or credit for {received} after up to 100 s"


def test_a_lost_answer_at_a_dead_hub_is_decided_soon_after_the_freeze(fleet, trigger):
    """Trigger: the frozen hub is dead too, so that only the ledger can tell the gateway of the freeze."""
    fleet.launch()
    proxy, gate = fleet.proxy_hub(), fleet.gate()
    fleet.sell(gate)
    payment = fleet.payment(gate)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.claim()
    time.sleep(4)
    if trigger:
        fleet.kill("hub0-0")
    fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None
    deadline = time.monotonic() + 100
    while fleet.received() < 2 * PRICE and time.monotonic() < deadline:
        time.sleep(1)
    paid, received = fleet.balance("payee"), fleet.received()
    assert paid == received, f"the payer paid {paid}, and has work or credit for {received} after up to 100 s"


def test_the_loss_of_a_members_folder_does_not_drop_the_holders_lost_answers(fleet, trigger):
    """Trigger: a member's folder is lost, and docs/claiming.md is followed. Else the member is restarted."""
    fleet.launch()
    proxy, origin = fleet.proxy_hub(), "https://shop.example"
    shared = f'origins = ["{origin}"]\ncount_%s = "{fleet.host}:8404"'
    holder = fleet.gate("holder", 8402, shared % "listen")
    member = fleet.gate("member", 8403, shared % "address")
    for gate in holder, member:
        fleet.sell(gate, fleet.payment(gate, origin=origin))
    time.sleep(1)
    fleet.kill("member")
    lose_an_answer(fleet, proxy, holder, origin)
    fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None
    fleet.kill("holder", how=signal.SIGTERM)
    if trigger:
        shutil.rmtree(fleet.folder / "member-data")
        fleet.json("forget-store --lost --key shop.key")
    fleet.gate("holder", 8402, shared % "listen")
    fleet.gate("member", 8403, shared % "address")
    within(50, lambda: fleet.received("holder") == 2 * PRICE)
    paid, received = fleet.balance("payee") - PRICE, fleet.received("holder")
    assert paid == received, f"the payer paid {paid} at the holder, and has work or credit for {received}"


def test_a_step_that_is_open_during_forget_store_is_counted_once(fleet, trigger):
    """Trigger: `forget-store` is run while one answer is lost. That one becomes credit. A later one is lost too."""
    fleet.launch()
    proxy, gate = fleet.proxy_hub(), fleet.gate()
    fleet.sell(gate)
    lose_an_answer(fleet, proxy, gate)
    fleet.kill("gate", how=signal.SIGTERM)
    proxy.mutes_after = None
    if trigger:
        fleet.json("forget-store --key shop.key")
    fleet.gate()
    until("the first credit", lambda: fleet.received() == 2 * PRICE)
    fleet.sell(gate)
    fleet.claim()
    lose_an_answer(fleet, proxy, gate)
    fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None
    within(60, lambda: fleet.received() == 4 * PRICE)
    paid, received = fleet.balance("payee"), fleet.received()
    assert paid == received, f"the payer paid {paid}, and has work or credit for {received}"


def test_a_step_that_was_sold_beside_a_gateway_does_not_become_credit(fleet, trigger):
    """Trigger: the step was sold by `pay --provider-key`, and not by the gateway. Its payer then replays it."""
    fleet.launch()
    proxy, gate = fleet.proxy_hub(), fleet.gate()
    fleet.sell(gate)
    payment = fleet.payment(gate)
    sold_beside = trigger and fleet.run(f"pay {PRICE} --to 0 --key payer.key --provider-key shop.key").code == 0
    if not trigger:
        fleet.sell(gate, payment)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.claim()
    fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None
    time.sleep(40)
    paid, given = fleet.balance("payee"), fleet.received() + PRICE * sold_beside
    assert paid == given, f"the payer paid {paid}, and has work or credit for {given}"


def test_credit_goes_to_the_payer_that_was_charged_after_the_hub_has_paid_out(fleet, trigger):
    """Trigger: the frozen hub has paid out its pool when the gateway returns. Else one payer has yet to be refunded."""
    fleet.launch("lease_s = 20\npresentation = 12\nbacklog = 2", hubs=2)
    proxy, gate = fleet.proxy_hub(), fleet.gate()
    honest = signer_for(fleet, gate)
    thief = Signer(fleet, honest.terms, gate, "other", 1)
    fleet.sell(gate, honest.header(PRICE))
    # The thief spends all of its deposit on itself, so the hub refuses its voucher for the shop.
    fleet.json("register --key other.key")
    fleet.json(f"deposit {PRICE} --hub 0 --key other.key")
    fleet.json(f"pay {PRICE} --to 1 --key other.key --provider-key other.key")
    proxy.mutes_after = 3
    for header in honest.header(2 * PRICE), thief.header(PRICE):
        with suppress(TimeoutError):
            fleet.get(f"{gate}/work", header, timeout=1)
    fleet.claim()
    fleet.kill("gate")
    require(fleet.balance("payee") == 2 * PRICE)
    fleet.freeze()
    for name in ["other"] + ["payer"] * trigger:
        fleet.json(f"exit --hub 0 --key {name}.key")
    time.sleep(8)
    proxy.mutes_after = None
    fleet.gate()
    within(45, lambda: fleet.received() == 2 * PRICE)
    has_credit = {}
    for name in "payer", "other":
        fleet.json(f"deposit 1000 --hub 1 --key {name}.key")
        payload = fleet.json(f"pay 1 --to 0 --origin {gate} --key {name}.key")
        payment = json.dumps({"x402Version": 2, "accepted": honest.terms, "payload": payload})
        has_credit[name] = fleet.buy(gate, base64.b64encode(payment.encode()))[0] == 200
    assert has_credit == {"payer": True, "other": False}, f"only `payer` was charged; who has credit: {has_credit}"


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_success_that_is_lost_on_its_way_to_the_middleware_is_repeated_or_credited(fleet, trigger, is_killed):
    """Trigger: the connection breaks on the answer's way to the middleware, and not on the request's way there."""
    fleet.launch()
    facilitator = Facilitator(fleet)
    signer = Signer(fleet, facilitator.terms, ORIGIN)
    BreakFirst(f"{fleet.host}:8500", f"{fleet.host}:8403", trigger, lambda: is_killed and fleet.kill("facilitator"))
    middleware = Middleware(facilitator, port=8500)
    answers = [middleware.settle(signer.payment(PRICE))]
    if is_killed:
        facilitator.start()
    answers.append(middleware.settle(signer.payment(PRICE)))
    time.sleep(15)
    received, charged = facilitator.books()
    paid, credit = fleet.spent(), received - charged
    assert paid == answers.count("success") * PRICE + credit, f"{answers}; paid {paid}, with credit {credit}"


def test_a_repeat_of_a_settlement_that_succeeded_is_not_refused_as_uncharged(fleet, trigger):
    """Trigger: the hub is away when a proxy repeats the request. The plug-ins cancel after a replay."""
    fleet.launch()
    facilitator = Facilitator(fleet)
    payment = Signer(fleet, facilitator.terms, ORIGIN).payment(PRICE)
    facilitator.terms = facilitator.terms | {"extra": facilitator.terms["extra"] | {"settlementKey": "ab" * 16}}
    require(told(facilitator.settle(payment)) == "success")
    if trigger:
        fleet.kill("hub0-0")
    assert told(facilitator.settle(payment)) == "meterline_replay"


def test_a_payer_cannot_cancel_a_settlement_that_bought_work(fleet, trigger):
    """Trigger: the payer puts a key into all that it writes, and then replays its payment as a cancellation."""
    fleet.launch()
    facilitator = Facilitator(fleet)
    middleware, answers = Middleware(facilitator), []
    for total, settle in (PRICE, middleware.settle), (2 * PRICE, lambda it: told(facilitator.settle(it))):
        for is_cancellation in False, True:
            extra = {"settlementKey": f"{total:032x}", "cancel": is_cancellation} if trigger else {}
            terms = facilitator.terms | {"extra": facilitator.terms["extra"] | extra}
            payment = Signer(fleet, terms, ORIGIN).payment(total)
            answers.append(settle(payment | extra | {"payload": payment["payload"] | extra}))
    time.sleep(2)
    assert (answers, facilitator.books()) == (["success", "meterline_replay"] * 2, (2 * PRICE, 2 * PRICE))


def test_late_copies_of_many_refused_payments_cost_their_payers_nothing(fleet, trigger):
    """Trigger: 600 payers, and not 400, are refused for want of funds while a first copy is held up in the network."""
    count = 600 if trigger else 400
    fleet.launch()
    with ThreadPoolExecutor(count) as threads:
        delay, ledger = fleet.proxy_hub(Delay), Ledger(fleet)
        facilitator, accounts = Facilitator(fleet), range(1, 1 + count)
        for index in accounts:
            seed = os.urandom(32)
            (fleet.folder / f"signer{index}.key").write_text(seed.hex())
            ledger.execute([a("OpenAccount", hub=0, signer=Key(seed).public, deposit=1)])
        require(told(facilitator.settle(Signer(fleet, facilitator.terms, ORIGIN).payment(PRICE))) == "success")
        payments = [Signer(fleet, facilitator.terms, ORIGIN, f"signer{it}", it).payment(PRICE) for it in accounts]
        time.sleep(5)
        # All payments must be sent before the facilitator gives the connection up. So it first learns their
        # signers, and is paused while the requests arrive.
        list(threads.map(facilitator.settle, payments))
        fleet.kill("facilitator", how=signal.SIGSTOP)
        answers = threads.map(facilitator.settle, payments)
        time.sleep(1)
        delay.stall()
        fleet.kill("facilitator", how=signal.SIGCONT)
        answers = Counter(map(told, answers))
        ledger.execute([a("Deposit", account={"hub": 0, "index": it}, amount=PRICE) for it in accounts])
        time.sleep(4)
        delay.release()
        time.sleep(3)
        fleet.claim()
        paid = fleet.balance("payee")
        within(45, lambda: facilitator.books()[0] == paid)
        received = facilitator.books()[0]
        assert paid == received, f"{dict(answers)}; paid {paid}, with work or credit for {received}"


def test_a_restored_backup_gives_no_credit_for_payments_that_bought_their_work(fleet, trigger):
    """Trigger: the backup is made while ten payments wait for their hub, and not before them."""
    fleet.launch(epoch_ms=2000)
    payers = [f"payer-{it}" for it in range(10)]

    def open_account(payer):
        fleet.do(f"transfer 10000000 --to {fleet.new_key(payer)} --key other.key")
        fleet.do(f"deposit 1000000 --key {payer}.key")

    def back_up():
        with closing(sqlite3.connect(fleet.store())) as store:
            store.execute("VACUUM INTO ?", [str(fleet.folder / "copy.receipts")])

    with ThreadPoolExecutor(10) as threads:
        list(threads.map(open_account, payers))
        gate = fleet.gate()
        fleet.sell(gate)
        payments = [fleet.payment(gate, payer=payer) for payer in payers]
        if not trigger:
            time.sleep(1)
            back_up()
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        sales = threads.map(lambda payment: fleet.sell(gate, payment), payments)
        time.sleep(0.5)
        if trigger:
            back_up()
        fleet.kill("hub0-0", how=signal.SIGCONT)
        list(sales)
    fleet.kill("gate", how=signal.SIGTERM)
    store = fleet.store()
    for file in store.parent.iterdir():
        file.unlink()
    shutil.copy(fleet.folder / "copy.receipts", store)
    fleet.do("forget-store --key shop.key")
    fleet.gate()
    time.sleep(15)
    owed = int(fleet.metrics("gate")["till_owed"])
    assert owed == 0, f"all ten payments had bought their work, and the payers now have {owed} of credit"


@pytest.mark.xfail(reason="known bug: journal/bug-new-lost-answer-waits-for-a-replay.md")
def test_a_lost_answer_does_not_wait_for_another_payers_replay_at_a_member(fleet, trigger):
    """Trigger: a member that hears nothing from the hub is sent a voucher that the holder has served."""
    fleet.launch()
    fleet.kill("hub0-0", how=signal.SIGTERM)
    with open(fleet.folder / "out/hub0-0/node.toml", "a") as settings:
        settings.write("\n[limits]\nretry_horizon = 2\n")
    fleet.start("hub0-0")
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub(MutesSome)
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    terms = fleet.offer(holder)
    fleet.sell(holder, Signer(fleet, terms, holder, "other", 1).header(PRICE))
    fleet.claim()
    proxy.muted = [fleet.processes["holder"]]
    with suppress(TimeoutError):
        fleet.get(f"{holder}/work", Signer(fleet, terms, holder).header(PRICE), timeout=2)
    for count in range(2, 7):
        fleet.sell(member, Signer(fleet, terms, member).header(count * PRICE))
    if trigger:
        proxy.muted = [*proxy.muted, fleet.processes["member"]]
        with suppress(TimeoutError):
            fleet.get(f"{member}/work", Signer(fleet, terms, member, "other", 1).header(PRICE), timeout=2)
    proxy.muted = proxy.muted[1:]
    assert within(45, lambda: fleet.metrics("holder")["till_owed"] == PRICE), "the lost answer has no credit"
