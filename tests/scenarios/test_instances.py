"""Instances on one store can be killed, stopped and replaced in any order, and `forget-store` costs nobody money."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from threading import Event

import pytest

from doors import taking_bare_vouchers
from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, require, until, within
from meterline import Wallet, new_call_id
from proxies import MutesSome, Proxy
from test_model_calls import FIRST, MODEL, Model, ask
from test_short_roots import short_root
from web import in_background


def shorten_the_horizon(fleet, statements):
    fleet.kill("hub0-0", how=signal.SIGTERM)
    with open(fleet.folder / "out/hub0-0/node.toml", "a") as settings:
        settings.write(f"\n[limits]\nretry_horizon = {statements}\n")
    fleet.start("hub0-0")


@pytest.mark.parametrize("how", [signal.SIGSTOP, signal.SIGKILL])
def test_every_payment_buys_work_after_the_first_instances_machine_dies(fleet, shop, trigger, how):
    """Trigger: it falls silent or is killed for good, while a payer buys at the second for 20 s."""
    fleet.launch()
    shorten_the_horizon(fleet, 100)
    first, second = shop.start(0), shop.start(1)
    shop.sell(first, 1)
    if trigger:
        shop.kill(0, how=how)
    signer, waits = shop.signer(second), []
    for total in range(2, 402):
        began = time.monotonic()
        answer = fleet.buy(second, signer.header(total * PRICE))
        assert answer[0] == 200, answer
        waits.append(time.monotonic() - began)
        time.sleep(max(0, 0.05 - waits[-1]))
    assert max(waits) < 10
    assert shop.books() == (int(fleet.spent()),) * 2 == (401 * PRICE,) * 2


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_rolling_deploy_onto_empty_folders_keeps_the_credit(fleet, shop, trigger, how):
    """Trigger: all three instances are replaced, one by one, after a burst of calls has left credit."""
    fleet.launch()
    shop.serve(Model).on_work = lambda: time.sleep(1)
    origin = shop.nginx(3)
    settings = f'origins = ["{origin}"]\nserver = "vllm"\nmodel = [{{ {MODEL} }}]'
    for n in range(3):
        shop.spawn(n, settings)
    assert all(shop.has_started(n) for n in range(3)), "instances that start together on an empty database"
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**6)
    with ThreadPoolExecutor(12) as threads:
        require({it.status_code for it in threads.map(lambda _: ask(origin, wallet, 10), range(12))} == {200})
    paid, fleet.api.on_work = int(fleet.spent()), lambda: None
    require(paid >= 2 * FIRST, "the burst left no credit")
    for n in range(3 * trigger):
        shop.kill(n, how=how)
        shop.start(n, settings)
    calls = (paid - 120) // FIRST
    assert [ask(origin, wallet, FIRST).status_code for _ in range(calls)] == [200] * calls
    assert (int(fleet.spent()), shop.books()) == (paid, (paid, 120 + calls * FIRST))
    assert not list(fleet.folder.glob("gate*-data/*")), "an instance wrote to its disk"


def test_the_cap_is_exact_among_instances_that_are_killed(fleet, shop, trigger):
    """Trigger: an instance is killed and replaced after each sale, while no root comes."""
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    cap = f"cap = {20 * PRICE}"
    gates = [shop.start(n, cap) for n in range(2)]
    shop.sell(gates[0], 1), shop.sell(gates[1], 1, "other")
    fleet.claim()
    until("the root", lambda: all(shop.metrics(n)['till_exposed{hub="0"}'] == 0 for n in range(2)))
    fleet.kill(*VALIDATORS)
    for total in range(2, 8):
        shop.sell(gates[total % 2], total)
        if trigger:
            shop.kill(total % 2)
            shop.start(total % 2, cap)

    def sell_out(gate, payer, total):
        return next(sold for sold in range(40) if shop.buy(gate, total + sold + 1, payer)[0] != 200)

    with ThreadPoolExecutor(2) as threads:
        sold = list(threads.map(sell_out, gates, ["payer", "other"], [7, 1]))
    assert 6 + sum(sold) == 20
    fleet.start(*VALIDATORS)
    assert within(90, lambda: shop.buy(gates[0], 8 + sold[0])[0] == 200)


def test_an_instance_that_starts_again_needs_no_validator(fleet, shop, trigger):
    """Trigger: all validators are paused."""
    fleet.launch()
    gates = [shop.start(0), shop.start(1)]
    for gate in gates * 3:
        fleet.sell(gate)
    fleet.claim()
    fleet.kill(*VALIDATORS * trigger, how=signal.SIGSTOP)
    shop.kill(0, 1)
    for gate in shop.start(1), shop.start(0):
        assert within(10, lambda: fleet.buy(gate)[0] == 200), fleet.buy(gate)  # noqa: B023


@pytest.mark.parametrize("is_retried", [True, False])
def test_a_charge_whose_instance_died_before_answering_buys_the_answer_or_is_credit(fleet, shop, is_retried):
    fleet.launch()
    link = Proxy(address := fleet.address(), shop.database.address)
    dying = shop.start(0, url=shop.database.url().replace(shop.database.address, address))
    other, call, has_worked = shop.start(1), new_call_id(), Event()
    shop.sell(dying, 1)
    link.is_mute = lambda _: has_worked.is_set() and shop.database.sql("SELECT sum(calls) FROM meterline.sale") == "2"
    fleet.api.on_work = has_worked.set

    def buy(payment):
        with suppress(OSError, HTTPException):
            fleet.buy(dying, payment)

    in_background(buy, shop.signer(dying).header(2 * PRICE, call=call))
    until("the charge", lambda: shop.books() == (2 * PRICE, 2 * PRICE))
    shop.kill(0)
    has_worked.clear()
    if is_retried:
        # The dead instance is the answer's sender until its lease ends.
        retries = (fleet.buy(other, shop.signer(other).header(2 * PRICE, call=call, seq=it)) for it in range(2, 10_000))
        assert until("the lease's end", lambda: (it := next(retries))[0] != 409 and it, 30) == (200, "work")
    else:
        assert within(30, lambda: fleet.buy(other, shop.signer(other).header(0, unanswered=[call], seq=0))[0] == 200)
    assert (has_worked.is_set(), shop.books()) == (not is_retried, (2 * PRICE, 2 * PRICE))


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("new_counts", [0, 1, 2])
def test_a_lost_answer_gets_its_credit_and_a_replay_gets_none(fleet, shop, trigger, how, new_counts):
    """Trigger: the instances that sold and that lost the answer never come back. `forget-store` is run that often."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    gates = [shop.start(n) for n in range(3)]
    shop.sell(gates[2], 1, "other"), shop.sell(gates[1], 1), shop.sell(gates[0], 2)
    shop.lose_an_answer(proxy, gates[0], 3)
    shop.lose_an_answer(proxy, gates[1], 1, "other")
    shop.kill(0, 1, 2, how=how)
    shop.require_rooted(4)
    for count in range(new_counts):
        if count:
            shop.start(3)
            shop.stop(3)
        shop.do("forget-store")
    fleet.freeze()
    gate = shop.start(3 * trigger)
    assert within(70, lambda: shop.books()[0] == 4 * PRICE), shop.books()
    assert [shop.spend_credit(gate, it) for it in ("payer", "other")] == [1, 0]
    assert shop.books() == (fleet.balance("payee"),) * 2


@pytest.mark.parametrize("is_wound_up", [False, True])
def test_a_lost_answer_gets_its_credit_after_the_window_and_forget_store(fleet, shop, trigger, is_wound_up):
    """No instance runs during the window. Trigger: another payer's last sale is not in the frozen root."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub(MutesSome)
    gates = [shop.start(0), shop.start(1)]
    shop.sell(gates[0], 1), shop.sell(gates[1], 1, "other")
    proxy.muted = [fleet.processes[shop.names[0]]]
    shop.kill(1, how=signal.SIGSTOP)
    shop.lose_an_answer(proxy, gates[0], 2)
    shop.kill(0, 1)
    proxy.muted = ()
    shop.require_rooted(3)
    with taking_bare_vouchers(shop.database):
        fleet.lose_the_hub(lambda: trigger and shop.do(f"accept {fleet.voucher(PRICE, 'other')} {fleet.request()}"))
    fleet.reach(fleet.freeze() + 4)
    if is_wound_up:
        fleet.do(f"hub wind-up {fleet.as_owner()}")
    shop.do("forget-store --lost")
    gate = shop.start(2)
    assert within(70, lambda: shop.books()[0] == 3 * PRICE), shop.books()
    assert [shop.spend_credit(gate, it) for it in ("payer", "other")] == [1, 0]


def test_a_lost_answer_does_not_wait_for_another_payers_replay(fleet, shop, trigger):
    """Trigger: an instance that hears nothing from the hub is sent a voucher that the other has served."""
    fleet.launch()
    shorten_the_horizon(fleet, 2)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub(MutesSome)
    first, second = shop.start(0), shop.start(1)
    shop.sell(first, 1, "other"), shop.sell(first, 1)
    proxy.muted = [fleet.processes[shop.names[0]]]
    shop.lose_an_answer(proxy, first, 2)
    for total in range(3, 8):
        shop.sell(second, total)
    if trigger:
        proxy.muted = [*proxy.muted, fleet.processes[shop.names[1]]]
        shop.lose_an_answer(proxy, second, 1, "other")
    proxy.muted = proxy.muted[1:]

    def has_credit():
        is_owed = shop.books() == (8 * PRICE, 7 * PRICE) and shop.metrics(0)["till_owed"] == PRICE
        # The abandoned call holds that money for one more commit, which only the payer's own balance shows.
        return is_owed and shop.credit(first) == PRICE

    assert within(45, has_credit), "the lost answer has no credit"
    assert [shop.spend_credit(first, it) for it in ("payer", "other")] == [1, 0]


def test_a_new_instance_guards_the_receipts_of_dead_ones(fleet, shop, trigger):
    """A dead hub owes a root. Trigger: both instances are killed, and another starts."""
    fleet.launch("lease_s = 20\nsilence = 14\npresentation = 12\nbacklog = 2")
    gates = [shop.start(0), shop.start(1)]
    fleet.lose_the_hub(lambda: fleet.sell(gates[1]))
    shop.kill(1)
    if trigger:
        shop.kill(0)
        shop.start(2)
    assert within(70, lambda: fleet.balance("payee") == PRICE), "unpaid after 70 s, with a silence of 28 s"


@pytest.mark.parametrize("case", ["its seller is dead", "a lost answer hides it", "the store is forgotten"])
def test_a_short_root_is_proved(fleet, shop, trigger, case):
    """A restored hub posts a root without a receipt. Trigger: as the case says."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy, case = fleet.proxy_hub(), case * trigger
    gates = [shop.start(0), shop.start(1)]
    shop.sell(gates[0], 1), shop.sell(gates[1], 1, "other")
    if "lost" in case:
        shop.lose_an_answer(proxy, gates[1], 2, "other")
        shop.kill(1)
        proxy.mutes_after = None
    else:
        shop.sell(gates[1], 2, "other")
    shop.require_rooted(3)
    stopped = [0] * ("dead" in case) + [0, 1] * ("forgotten" in case)
    short_root(fleet, lambda: (shop.sell(gates[0], 2), shop.kill(*stopped)))
    if "forgotten" in case:
        fleet.claim()
        fleet.do("forget-store --key shop.key")
        shop.start(2)
    assert within(90, lambda: fleet.balance("payee") == 4 * PRICE), shop.run("statement")


@pytest.mark.parametrize("is_lost", [False, True])
def test_forget_store_does_not_hide_a_receipt(fleet, shop, trigger, is_lost):
    """Trigger: it is run while the hub is dead, and a stopped instance's receipt is in no root."""
    fleet.launch(SHORT_WINDOW)
    gates = [shop.start(0), shop.start(1)]
    fleet.sell(gates[0])
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(gates[1]))
    shop.stop(1, 0)
    if trigger and is_lost:
        shop.do("forget-store --lost")
    shop.start(0)
    shop.kill(0)
    fleet.freeze()
    if trigger and not is_lost:
        wrong = shop.another_database().url()
        for said in shop.run("forget-store"), fleet.run(f"forget-store --key shop.key --receipts {wrong}"):
            assert said.code != 0, said
    said = [shop.run(command) for command in ("exit --hub 0", "claim --wait", "statement")]
    assert (fleet.balance("payee"), [it.code for it in said]) == (2 * PRICE, [0, 0, 0]), [*map(str, said)]


def test_a_store_with_open_receipts_does_not_stay_forgotten(fleet, shop, trigger):
    """`forget-store` is run beside two instances. Trigger: the one that then sells is killed, and the other stopped."""
    fleet.launch(SHORT_WINDOW)
    gates = [shop.start(0), shop.start(1)]
    fleet.do("forget-store --key shop.key")
    fleet.lose_the_hub(lambda: fleet.sell(gates[trigger]))
    shop.kill(1)
    shop.stop(0)
    fleet.freeze()
    said = fleet.run("exit --hub 0 --key shop.key")
    assert said.code != 0 or fleet.balance("payee") == PRICE, said


def test_a_lost_answer_does_not_hide_a_receipt_from_exit(fleet, shop, trigger):
    """Trigger: an instance loses an answer before it is stopped, and a later receipt covers that step."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub(MutesSome)
    gates = [shop.start(0), shop.start(1)]
    shop.sell(gates[1], 1, "other"), shop.sell(gates[1], 1)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    shop.sell(gates[1], 2, "other")
    proxy.muted = [fleet.processes[shop.names[1]]] * trigger
    shop.lose_an_answer(proxy, gates[1], 2)
    shop.stop(1)
    proxy.muted = ()
    shop.sell(gates[0], 3)
    shop.kill(0)
    fleet.kill("hub0-0")
    fleet.start(*VALIDATORS)
    fleet.freeze()
    said = shop.run("exit --hub 0")
    assert (said.code, fleet.balance("payee")) == (0, 5 * PRICE), said


def test_covered_receipts_leave_the_last_fee_to_another_instances_open_one(fleet, shop, trigger):
    """Trigger: the hot key has one fee left. Else it has two."""
    fleet.launch(SHORT_WINDOW.replace("presentation = 20", "presentation = 40"))
    fleet.do("deposit 100000 --hub 0 --key other.key")
    gates = [shop.start(0), shop.start(1)]
    shop.sell(gates[0], 1, "other")
    fleet.claim()
    until("the root", lambda: shop.metrics(0)['till_exposed{hub="0"}'] == 0)
    fleet.kill(*VALIDATORS)
    shop.sell(gates[1], 1)
    fleet.kill("hub0-0")
    shop.stop(1, 0)
    fees = 1 if trigger else 2
    fleet.do(f"transfer {fleet.balance('shop') - (fees + 1) * FEE} --to {fleet.keys['owner']} --key shop.key")
    closes = fleet.freeze()
    shop.run("exit --hub 0")
    require(fleet.height() < closes, "the window was missed")
    fleet.reach(closes + 2)
    fleet.start(*VALIDATORS)
    fleet.run("exit --hub 0 --key payer.key")  # It settles what is reserved.
    assert fleet.balance("payee") == 2 * PRICE
