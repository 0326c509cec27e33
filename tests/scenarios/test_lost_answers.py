"""Every step that a hub has taken ends as work or as credit, once, even if an answer is lost."""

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
from meterline import new_call_id
from proxies import BreakFirst, Delay


def lose_an_answer(fleet, proxy, gate):
    """The hub takes a payment, a root holds it, and the gateway hears nothing. The proxy stays mute."""
    payment = fleet.payment(gate)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.claim()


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
    fleet.json(f"register --key other.key --payee {fleet.keys['other']}")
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
    for account, name in enumerate(["payer", "other"]):
        fleet.json(f"deposit 1000 --hub 1 --key {name}.key")
        has_credit[name] = fleet.buy(gate, Signer(fleet, honest.terms, gate, name, account, hub=1).header(1))[0] == 200
    assert has_credit == {"payer": True, "other": False}, f"only `payer` was charged; who has credit: {has_credit}"


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_success_that_is_lost_on_its_way_to_the_middleware_is_repeated_or_credited(fleet, trigger, is_killed):
    """Trigger: the connection breaks on the answer's way to the middleware, and not on the request's way there."""
    fleet.launch()
    facilitator = Facilitator(fleet)
    signer = Signer(fleet, facilitator.terms, ORIGIN)
    BreakFirst(f"{fleet.host}:8500", f"{fleet.host}:8403", trigger, lambda: is_killed and fleet.kill("facilitator"))
    middleware = Middleware(facilitator, port=8500)
    payment = signer.payment(PRICE)
    answers = [middleware.settle(payment)]
    if is_killed:
        facilitator.start()
    answers.append(middleware.settle(payment))
    time.sleep(15)
    received, charged = facilitator.books()
    paid, credit = fleet.spent(), received - charged
    assert paid == answers.count("success") * PRICE + credit, f"{answers}; paid {paid}, with credit {credit}"


def test_a_repeat_of_a_settlement_that_succeeded_is_not_refused_as_uncharged(fleet, trigger):
    """Trigger: the hub is away when a proxy repeats the request."""
    fleet.launch()
    facilitator = Facilitator(fleet)
    payment = Signer(fleet, facilitator.terms, ORIGIN).payment(PRICE)
    facilitator.terms = facilitator.terms | {"extra": facilitator.terms["extra"] | {"settlementKey": "ab" * 16}}
    require(told(facilitator.settle(payment)) == "success")
    if trigger:
        fleet.kill("hub0-0")
    assert (told(facilitator.settle(payment)), facilitator.books()) == ("success", (PRICE, PRICE))


def test_a_payer_cannot_cancel_a_settlement_that_bought_work(fleet, trigger):
    """Trigger: the payer puts a key into all that it writes, and then replays its payment as a cancellation."""
    fleet.launch()
    facilitator = Facilitator(fleet)
    middleware, answers = Middleware(facilitator), []
    for total, settle in (PRICE, middleware.settle), (2 * PRICE, lambda it: told(facilitator.settle(it))):
        call = new_call_id()
        for is_cancellation in False, True:
            extra = {"settlementKey": f"{total:032x}", "cancel": is_cancellation} if trigger else {}
            terms = facilitator.terms | {"extra": facilitator.terms["extra"] | extra}
            payment = Signer(fleet, terms, ORIGIN).payment(total, call=call)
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
            key = fleet.folder / f"signer{index}.key"
            key.touch(0o600)
            key.write_text(seed.hex())
            ledger.execute([a("OpenAccount", hub=0, signer=Key(seed).public, deposit=1)])
        require(told(facilitator.settle(Signer(fleet, facilitator.terms, ORIGIN).payment(PRICE))) == "success")
        signers = [Signer(fleet, facilitator.terms, ORIGIN, f"signer{it}", it) for it in accounts]
        payments = [signer.payment(PRICE) for signer in signers]
        time.sleep(5)
        # All payments must be sent before the facilitator gives the connection up. So it first learns their
        # totals, and is paused while the requests arrive.
        list(threads.map(facilitator.settle, [signer.payment(1) for signer in signers]))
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
