"""A change of holder that is given up, or that follows a restore or a decision, costs nobody money."""

import sqlite3
import time
from contextlib import closing, suppress

import pytest

from callers import Signer
from fleet import PRICE, SHORT_WINDOW, require, until, within
from test_copies import TERM
from test_handover import holds, joins
from test_stores import back_up, instances, restore


def lose_an_answer(fleet, proxy, gate):
    payment = fleet.payment(gate)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)


def start_to_swap(fleet):
    """The holder is started as a member, but the other instance never comes up to hold the count."""
    fleet.gate("holder", 8402, f'count_address = "{fleet.host}:8406"')
    time.sleep(6)
    fleet.kill("holder", **TERM)


def test_a_lost_answer_keeps_its_credit_when_a_swap_is_given_up(fleet, trigger):
    """Trigger: after `forget-store` the holder runs as a member for a moment, with nobody to join."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(holder), fleet.sell(member)
    lose_an_answer(fleet, proxy, member)
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    fleet.freeze()
    if trigger:
        start_to_swap(fleet)
    start_holder(), start_member()
    time.sleep(3)
    until("the decision", lambda: fleet.metrics("member")["till_undecided"] == 0, 120)
    got = fleet.received("member")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} there, and has work or credit for {got}"


def test_a_holder_that_was_once_restored_hands_its_count_over(fleet, trigger):
    """Trigger: before it held the count, the holder's store was a member's that was restored from a backup."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(member)
    fleet.kill("member", **TERM)
    if trigger:
        back_up(fleet, "member")
        restore(fleet, "member")
    fleet.sell(start_member())
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.gate("member", 8403, holds(fleet)), fleet.gate("holder", 8402, joins(fleet))
    fleet.sell(member), fleet.sell(holder)
    lose_an_answer(fleet, proxy, holder)
    fleet.kill("holder", "member", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.claim()
    require(fleet.balance("payee") == 5 * PRICE, "the lost step is in no root")
    fleet.freeze()
    start_holder(), start_member()
    is_decided = within(70, lambda: fleet.received("holder") == 2 * PRICE)
    assert is_decided, f"both stores have joined, but undecided: {fleet.metrics('holder')['till_undecided']}"


def test_a_decision_that_its_member_never_heard_outlasts_a_swap(fleet, trigger):
    """The member is killed just after the holder has decided. Trigger: the roles are then swapped."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(holder), fleet.sell(member)
    lose_an_answer(fleet, proxy, member)
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    with closing(sqlite3.connect(f"file:{fleet.store('holder')}?mode=ro", uri=True)) as store:
        before, deadline = store.execute("SELECT * FROM recoveries").fetchall(), time.monotonic() + 90
        fleet.spawn("freeze", f"hub freeze {fleet.as_owner()}")
        while store.execute("SELECT * FROM recoveries").fetchall() == before:
            require(time.monotonic() < deadline, "nothing was decided")
            time.sleep(0.002)
        fleet.kill("member")
    fleet.kill("holder", **TERM)
    if fleet.received("member") != PRICE:
        pytest.skip("the member heard of the decision before it was killed")
    fleet.do("forget-store --lost --key shop.key")
    if trigger:
        fleet.gate("member", 8403, holds(fleet)), fleet.gate("holder", 8402, joins(fleet))
    else:
        start_holder(), start_member()
    time.sleep(3)
    until("the decision", lambda: fleet.metrics("member")["till_undecided"] == 0, 120)
    got = fleet.received("member")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} there, and has work or credit for {got}"


def test_a_lost_answer_at_a_retired_hub_outlasts_a_new_count_and_a_swap(fleet, trigger):
    """Trigger: before the swap, the holder has begun a new count in its own store."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(holder), fleet.sell(member)
    lose_an_answer(fleet, proxy, member)
    fleet.kill("member", **TERM)
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    fleet.reach(fleet.freeze() + 4)
    fleet.do(f"hub wind-up {fleet.as_owner()}")
    fleet.kill("holder", **TERM)
    if trigger:
        fleet.do("forget-store --key shop.key")
        start_holder()
        time.sleep(8)
        fleet.kill("holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.gate("member", 8403, holds(fleet)), fleet.gate("holder", 8402, joins(fleet))
    time.sleep(3)
    until("the decision", lambda: fleet.metrics("member")["till_undecided"] == 0, 120)
    got = fleet.received("member")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} there, and has work or credit for {got}"


def test_a_member_that_joins_a_little_later_does_not_let_a_replay_take_credit(fleet, trigger):
    """The instance that served the replayed step starts 30 s after the others. Trigger: those swap roles."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member, third = start_holder(), start_member(), fleet.gate("third", 8405, joins(fleet))
    terms = fleet.offer(member)
    fleet.sell(third, Signer(fleet, terms, third).header(PRICE))
    fleet.sell(member, Signer(fleet, terms, member, "other", 1).header(PRICE))
    other = Signer(fleet, terms, holder, "other", 1)
    fleet.sell(holder, other.header(2 * PRICE))
    proxy.mutes_after = 3
    for gate, payment in (holder, other.header(3 * PRICE)), (member, Signer(fleet, terms, member).header(PRICE)):
        with suppress(TimeoutError):
            fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.kill("third", "member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.claim()
    require(fleet.balance("payee") == 4 * PRICE, "the lost step is in no root")
    fleet.freeze()
    if trigger:
        fleet.gate("member", 8403, holds(fleet)), fleet.gate("holder", 8402, joins(fleet))
    else:
        start_holder(), start_member()
    time.sleep(30)
    fleet.gate("third", 8405, joins(fleet))
    until("the decisions", lambda: all(fleet.metrics(it)["till_undecided"] == 0 for it in ("holder", "member")), 120)
    got = {"lost step": fleet.received("holder") - PRICE, "replay": fleet.received("member") - PRICE}
    assert got == {"lost step": PRICE, "replay": 0}, f"the credit went to {got}"


def test_a_count_that_returns_to_its_first_holder_gives_a_replay_no_credit(fleet, trigger):
    """Trigger: the instance that served the replayed step joins last, after up to a minute. No step is lost."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder = start_holder()
    fleet.sell(holder, fleet.payment(holder, payer="other"))
    fleet.claim()
    fleet.kill("holder", **TERM)
    fleet.do("forget-store --key shop.key")
    member, third = fleet.gate("member", 8403, holds(fleet)), fleet.gate("third", 8405, joins(fleet))
    terms = fleet.offer(member)
    fleet.sell(member, fleet.payment(member, payer="other"))
    fleet.sell(third, Signer(fleet, terms, third).header(PRICE))
    fleet.claim()
    time.sleep(4)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{member}/work", Signer(fleet, terms, member).header(PRICE), timeout=1)
    fleet.kill("third", "member", **TERM)
    require(fleet.received("member") == PRICE)
    fleet.do("forget-store --key shop.key")
    fleet.freeze()

    def is_decided():
        return fleet.metrics("member")["till_undecided"] == 0

    start_holder()
    if trigger:
        start_member()
        within(60, is_decided)
    fleet.gate("third", 8405, joins(fleet))
    if not trigger:
        start_member()
    until("the decision", is_decided, 120)
    given = sum(fleet.received(it) for it in ("holder", "member", "third"))
    assert given == fleet.balance("payee") == 3 * PRICE


def test_a_restored_holder_is_not_handed_a_tally_of_its_own_steps(fleet, trigger):
    """Trigger: the next holder is a backup from before its store was a member. Else it is that store."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    fleet.sell(fleet.gate("member", 8403))
    back_up(fleet, "member")
    fleet.kill("member", **TERM)
    fleet.do("forget-store --key shop.key")
    holder, _ = start_holder(), start_member()
    fleet.sell(holder)
    lose_an_answer(fleet, proxy, holder)
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    fleet.freeze()
    if trigger:
        restore(fleet, "member")
    fleet.gate("member", 8403, holds(fleet)), fleet.gate("holder", 8402, joins(fleet))
    time.sleep(3)
    until("the decision", lambda: fleet.metrics("holder")["till_undecided"] == 0, 120)
    got = fleet.received("holder")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} there, and has work or credit for {got}"


@pytest.mark.xfail(reason="known bug: journal/bug-new-renamed-backup-counts-twice.md")
@pytest.mark.parametrize("last_holder", ["holder", "third"])
def test_the_steps_of_a_renamed_backup_count_once(fleet, trigger, last_holder):
    """Trigger: the member, which holds the count for a moment, is a backup from before it was a member."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    fleet.sell(fleet.gate("member", 8403))
    back_up(fleet, "member")
    fleet.kill("member", **TERM)
    fleet.do("forget-store --key shop.key")
    start_holder(), start_member()
    time.sleep(4)
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    if trigger:
        restore(fleet, "member")
    fleet.sell(fleet.gate("member", 8403))
    fleet.kill("member", **TERM)
    fleet.do("forget-store --key shop.key")
    holder, member = start_holder(), start_member()
    fleet.sell(member), fleet.sell(holder)
    lose_an_answer(fleet, proxy, holder)
    fleet.kill("member", "holder", **TERM)
    if last_holder == "third":
        fleet.do("forget-store --key shop.key")
    fleet.claim()
    require(fleet.balance("payee") == 5 * PRICE, "the lost step is in no root")
    fleet.freeze()
    if last_holder == "third":
        fleet.gate("third", 8405, holds(fleet)), start_member()
        time.sleep(5)
        fleet.gate("holder", 8402, joins(fleet))
    else:
        start_holder(), start_member()
    time.sleep(3)
    until("the decision", lambda: fleet.metrics("holder")["till_undecided"] == 0, 120)
    got = fleet.received("holder")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} there, and has work or credit for {got}"
