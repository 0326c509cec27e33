"""A shared count stays true through old copies, trials of backups, and `forget-store`."""

import shutil
import signal
import time
from contextlib import suppress

import pytest

from callers import Signer
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, require, until, within
from test_backups import starts
from test_stores import back_up, instances

TERM = {"how": signal.SIGTERM}


def test_an_old_copy_of_a_holder_that_sold_nothing_itself_is_refused(fleet, trigger):
    """Trigger: only the member has sold since the holder's folder was copied. Else the holder sold once too."""
    fleet.launch()
    start_holder, start_member = instances(fleet, "cap = 1000")
    holder = start_holder()
    fleet.sell(holder)
    fleet.claim()
    fleet.kill("holder", **TERM)
    data, copy = fleet.folder / "holder-data", fleet.folder / "copy"
    shutil.copytree(data, copy)
    start_holder()
    member = start_member()
    if not trigger:
        fleet.sell(holder)
    for _ in range(4):
        for _ in range(3):
            fleet.sell(member)
        fleet.claim()
        time.sleep(4)
    fleet.kill("member", "holder", **TERM)
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    if not starts(fleet, "holder"):
        assert "old copy" in fleet.log("holder")
        return
    time.sleep(3)
    start_member()
    time.sleep(5)
    fleet.kill(*VALIDATORS)
    sold = 0
    while sold < 30 and fleet.buy(member)[0] == 200:
        sold += 1
    raise AssertionError(f"the old copy started, and {sold * PRICE} was then sold with no root, at a cap of 1000")


def test_forget_store_does_not_hide_a_members_receipt(fleet, trigger):
    """Trigger: `forget-store` is run while the hub is down and a member's receipt is in no root."""
    fleet.launch(SHORT_WINDOW)
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(member))
    time.sleep(3)
    fleet.kill("member", "holder", **TERM)
    store, said = fleet.store("holder"), {}
    if trigger:
        said["forget"] = fleet.run(f"forget-store --key shop.key --receipts {store}")
    start_holder()
    fleet.freeze()
    for command in "exit --hub 0", "claim --wait", "statement":
        said[command] = fleet.run(f"{command} --key shop.key --receipts {store}")
    paid = fleet.balance("payee")
    told = "; ".join(f"{k}: {v}" for k, v in said.items())
    assert paid == 2 * PRICE or said["exit --hub 0"].code != 0, f"paid {paid} of {2 * PRICE}; {told}"


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_lost_answer_keeps_its_credit_through_forget_store_at_a_dead_hub(fleet, trigger, is_lost):
    """Trigger: a member's last sale is not in the frozen root. Else it is."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    start_sound = lambda: fleet.gate("sound", 8405, f'count_address = "{fleet.host}:8404"')  # noqa: E731
    start_holder()
    member, sound = start_member(), start_sound()
    fleet.sell(sound)
    time.sleep(4)  # It reports that sale.
    payment = fleet.payment(sound)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{sound}/work", payment, timeout=1)
    fleet.kill("sound")
    proxy.mutes_after = None
    fleet.claim()
    require(fleet.balance("payee") == 2 * PRICE, "the lost step is in no root")
    fleet.kill(*VALIDATORS * trigger)
    fleet.sell(member, fleet.payment(member, payer="other"))
    if not trigger:
        fleet.claim()
    fleet.kill("hub0-0")
    fleet.start(*VALIDATORS * trigger)
    time.sleep(8)  # The member reports that sale.
    fleet.kill("member")
    closes = fleet.freeze()
    fleet.kill("holder", **TERM)
    fleet.do("forget-store --lost --key shop.key")
    start_holder()
    if not is_lost:
        start_member()
    start_sound()
    fleet.reach(closes + 1)
    until("the decision", lambda: fleet.metrics("sound")["till_undecided"] == 0)
    got = fleet.received("sound")
    assert got == 2 * PRICE, (
        f"the payer paid {2 * PRICE}, and has work or credit for {got}; payee {fleet.balance('payee')}"
    )


def drill(fleet):
    folder = fleet.folder / "drill-data" / fleet.store("member").parent.name
    folder.mkdir(parents=True)
    shutil.copy(fleet.folder / "copy.receipts", folder / "provider.receipts")
    return fleet.gate("drill", 8405, f'count_address = "{fleet.host}:8404"')


def lose_answers_and_freeze(fleet, proxy, holder, step, replay, earned):
    """Neither a new step nor a replay is answered. The hub is frozen, and its window closes."""
    proxy.mutes_after = 3
    for payment in step, replay:
        with suppress(TimeoutError):
            fleet.get(f"{holder}/work", payment, timeout=1)
    fleet.claim()
    require(fleet.balance("payee") == earned, "the lost step is in no root")
    closes = fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None
    fleet.reach(closes + 1)


def assert_only_the_lost_step_is_credit(fleet, holder):
    """Credit follows the payer's key to the next hub."""
    has_credit = {}
    for name in "payer", "other":
        fleet.do(f"deposit 1000 --hub 1 --key {name}.key")
        time.sleep(3)
        has_credit[name] = fleet.buy(holder, fleet.payment(holder, step=1, payer=name))[0] == 200
    assert has_credit == {"payer": False, "other": True}, f"`payer` replayed, and `other` was charged: {has_credit}"


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_trial_of_a_members_backup_does_no_harm(fleet, trigger, how):
    """Trigger: a stopped member's backup is started for five seconds, takes no payment, and is stopped."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    terms = fleet.offer(member)
    payer = lambda gate: Signer(fleet, terms, gate)  # noqa: E731
    other = Signer(fleet, terms, holder, "other", 1)
    fleet.sell(member, payer(member).header(PRICE))
    back_up(fleet, "member")
    fleet.sell(member, payer(member).header(2 * PRICE))
    for total in 1, 2, 3:
        fleet.sell(holder, other.header(total * PRICE))
    fleet.claim()
    time.sleep(3)
    fleet.kill("member", **TERM)
    if trigger:
        drill(fleet)
        time.sleep(5)
        fleet.kill("drill", how=how)
    lose_answers_and_freeze(fleet, proxy, holder, other.header(4 * PRICE), payer(holder).header(2 * PRICE), 6 * PRICE)
    assert within(70, lambda: fleet.metrics("holder")["till_undecided"] == 0), (
        "the lost answers wait for a stopped member"
    )
    assert_only_the_lost_step_is_credit(fleet, holder)


def test_a_backup_that_sells_replaces_its_member_at_every_hub(fleet, trigger):
    """Trigger: the backup takes its payment at hub 0, and the old files go on at hub 1. Else both use hub 1."""
    fleet.launch(hubs=2)
    fleet.do("deposit 100000 --hub 1 --key other.key")
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.sell(member, fleet.payment(member, payer="other"))
    back_up(fleet, "member")
    copy = drill(fleet)
    fleet.sell(copy, fleet.payment(copy, payer="payer" if trigger else "other"))
    time.sleep(10)
    sold = 0
    with suppress(OSError):
        while sold < 20 and fleet.buy(member, fleet.payment(member, payer="other"))[0] == 200:
            sold += 1
    assert sold < 5, f"the old files sold {sold} more; {fleet.look('member', '/readyz')}"


def test_a_holder_whose_member_has_open_receipts_does_not_stay_forgotten(fleet, trigger):
    """Trigger: after `forget-store` beside a running holder, the member sells. Else the holder does."""
    fleet.launch(SHORT_WINDOW)
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.do("forget-store --key shop.key")
    fleet.lose_the_hub(lambda: fleet.sell(member if trigger else holder))
    time.sleep(2)
    fleet.kill("member", "holder", **TERM)
    fleet.freeze()
    said = fleet.run("exit --hub 0 --key shop.key")
    paid = fleet.balance("payee")
    assert said.code != 0 or paid == PRICE, f"paid {paid} of {PRICE}; {said}"


def test_a_trial_of_a_members_backup_in_a_new_count_does_no_harm(fleet, trigger):
    """Trigger: after `forget-store`, a member's backup is tried before the member itself is started."""
    fleet.launch()
    start_holder, start_member = instances(fleet, "cap = 1000")
    start_holder()
    member = start_member()
    fleet.sell(member)
    back_up(fleet, "member")
    for _ in range(2):
        fleet.claim()
        time.sleep(3)
        fleet.sell(member)
        fleet.sell(member)
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    holder = start_holder()
    if trigger:
        drill(fleet)
        time.sleep(5)
        fleet.kill("drill", **TERM)
    start_member()
    fleet.claim()
    time.sleep(5)
    said = fleet.run(f"statement --key shop.key --receipts {fleet.store('holder')}")
    answers = [fleet.buy(it)[0] for it in (holder, member)]
    assert said.code == 0 and answers == [200, 200], f"at rest: {said}; payments get {answers}"


def test_a_sound_members_steps_are_not_forgotten_with_the_count(fleet, trigger):
    """Trigger: `forget-store` is run as documented. No store is lost, and the member stays stopped."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    terms = fleet.offer(member)
    other = Signer(fleet, terms, holder, "other", 1)
    fleet.sell(member, Signer(fleet, terms, member).header(PRICE))
    for total in 1, 2, 3:
        fleet.sell(holder, other.header(total * PRICE))
    fleet.claim()
    time.sleep(15)  # The member falls idle.
    fleet.kill("member", "holder", **TERM)
    if trigger:
        fleet.do("forget-store --key shop.key")
    start_holder()
    time.sleep(10)
    replay = Signer(fleet, terms, holder).header(PRICE)
    lose_answers_and_freeze(fleet, proxy, holder, other.header(4 * PRICE), replay, 5 * PRICE)
    until("the decisions", lambda: fleet.metrics("holder")["till_undecided"] == 0)
    assert_only_the_lost_step_is_credit(fleet, holder)


def test_a_members_short_root_is_proved_after_forget_store(fleet, trigger):
    """Trigger: `forget-store` is run while the gateways are stopped and a restored hub leaves a receipt out."""
    fleet.launch(SHORT_WINDOW)
    start_holder, start_member = instances(fleet)
    start_holder()
    gate = start_member()
    fleet.sell(gate)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    time.sleep(3)
    data, copy = fleet.folder / "out/hub0-0/data", fleet.folder / "hub-copy"
    fleet.kill("hub0-0", **TERM)
    shutil.copytree(data, copy)
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.sell(gate)
    fleet.kill("hub0-0", "member", "holder")
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    fleet.start(*VALIDATORS)
    fleet.spawn("hub0-0", "hub run out/hub0-0/node.toml --unsafe-skip-restart-barrier")
    fleet.claim()
    if trigger:
        fleet.do("forget-store --key shop.key")
    start_holder()
    time.sleep(6)
    start_member()
    assert within(90, lambda: fleet.balance("payee") == 2 * PRICE), fleet.status()["hubs"][0]
