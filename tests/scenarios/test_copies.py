"""Copies of a store, and members that are away, neither hide a receipt nor spend anything twice."""

import os
import shutil
import signal
import threading
import time
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

import pytest

from callers import Signer
from disks import slow_syncs
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, require, until
from test_backups import starts
from test_shared_count import drill
from test_stores import back_up, instances, lose_an_answer_and_freeze, restore

TERM = {"how": signal.SIGTERM}


def rename_witnesses(fleet, old, new):
    for place in "/dev/shm", "/var/tmp":
        for link in list(Path(place).glob(f"meterline-{os.geteuid()}*/{old}*store-*.folder")):
            with suppress(FileNotFoundError):
                name = link.name.removeprefix(old)
                if "@" not in name and link.readlink().is_relative_to(fleet.folder.resolve()):
                    renamed = link.rename(link.with_name(new + name))
                    link.with_suffix("").rename(renamed.with_suffix(""))


@contextmanager
def other_machine(fleet):
    """What is started meanwhile has witnesses of its own.

    A mount namespace would do that too, but would keep the disks of other scenarios mounted."""
    rename_witnesses(fleet, "", "first@")
    rename_witnesses(fleet, "other@", "")
    yield
    rename_witnesses(fleet, "", "other@")
    rename_witnesses(fleet, "first@", "")


def test_a_lost_answer_does_not_hide_a_stopped_members_receipt(fleet, trigger):
    """Trigger: the member loses an answer before it is stopped. Else that payment is served."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    terms = fleet.offer(member)
    other = Signer(fleet, terms, member, "other", 1)
    fleet.sell(member, other.header(PRICE))
    fleet.claim()
    fleet.kill(*VALIDATORS)
    fleet.sell(member, other.header(2 * PRICE))
    first = Signer(fleet, terms, member).header(PRICE)
    if trigger:
        proxy.mutes_after = 3
        with suppress(TimeoutError):
            fleet.get(f"{member}/work", first, timeout=1)
    else:
        fleet.sell(member, first)
    fleet.kill("member", **TERM)
    proxy.mutes_after = None
    fleet.sell(holder, Signer(fleet, terms, holder).header(2 * PRICE))
    fleet.kill("hub0-0")
    fleet.start(*VALIDATORS)
    closes = fleet.freeze()
    commands = "exit --hub 0", "claim --wait", "statement", "forget-store"
    said = {it: fleet.run(f"{it} --key shop.key --receipts {fleet.store('holder')}") for it in commands}
    if said["exit --hub 0"].code != 0:  # The provider does as it is told.
        fleet.do(f"exit --hub 0 --key shop.key --receipts {fleet.store('member')}")
    fleet.reach(closes + 1)
    paid = fleet.balance("payee")
    assert paid == 4 * PRICE, f"paid {paid} of {4 * PRICE}; " + "; ".join(f"{k}: {v}" for k, v in said.items())


@pytest.mark.parametrize("when", ["after the kill", "before the kill"])
def test_a_trial_leaves_its_members_unsent_answers_alone(fleet, trigger, when):
    """Trigger: a member's backup is tried on the member's machine, and takes no payment."""
    fleet.launch()
    start_holder, _ = instances(fleet)
    start_holder()
    environment, delay_ms = slow_syncs(fleet)
    start_member = lambda: fleet.gate("member", 8403, f'count_address = "{fleet.host}:8404"', env=environment)  # noqa: E731
    member = start_member()
    fleet.sell(member)
    back_up(fleet, "member")

    def try_the_backup():
        drill(fleet)
        time.sleep(2)
        fleet.kill("drill", **TERM)

    if trigger and when == "before the kill":
        try_the_backup()
    worked, answers = threading.Event(), []
    fleet.api.on_work = lambda: (delay_ms.write_text("3000"), worked.set())

    def buy(payment):
        with suppress(Exception):
            answers.append(fleet.buy(member, payment))

    threading.Thread(target=buy, args=[fleet.payment(member)], daemon=True).start()
    require(worked.wait(30))
    time.sleep(1)
    fleet.kill("member")
    fleet.api.on_work = lambda: None
    delay_ms.unlink()
    require(not answers, answers)
    if trigger and when == "after the kill":
        try_the_backup()
    start_member()
    until("the member", lambda: fleet.is_ready("member"))
    sales = fleet.json(f"sales --key shop.key --receipts {fleet.store('member')}")
    status = fleet.buy(member, fleet.payment(member, step=1))[0]
    assert status == 200, f"the call that had no answer is not credit: {status}; {sales}"


def test_a_members_backup_is_not_the_named_store(fleet, trigger):
    """Trigger: the backup is from before that member became the holder. Else from after."""
    fleet.launch()
    start_holder, start_member = instances(fleet)
    start_holder()
    gate = start_member()
    fleet.sell(gate, fleet.payment(gate, step=2 * PRICE))  # This leaves 250 of credit.
    if trigger:
        back_up(fleet, "member")
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    gate = fleet.gate("member", 8403, "cap = 1000")
    fleet.sell(gate)
    if not trigger:
        back_up(fleet, "member")
    fleet.claim()
    folder = fleet.folder / "drill-data" / fleet.store("member").parent.name
    folder.mkdir(parents=True)
    shutil.copy(fleet.folder / "copy.receipts", folder / "provider.receipts")
    fleet.write_gate_config("drill", 8405, "cap = 1000")
    if not starts(fleet, "drill"):
        assert "forget-store" in fleet.log("drill")
        return
    copy, sold = f"http://{fleet.host}:8405", []
    time.sleep(5)
    fleet.kill(*VALIDATORS)
    for it in gate, copy:
        sold.append(0)
        while sold[-1] < 20 and fleet.buy(it)[0] == 200:
            sold[-1] += 1
    fleet.kill("drill", "member", **TERM)
    again = starts(fleet, "member")
    raise AssertionError(
        f"both sold {sold} x {PRICE} with no root at a cap of 1000; restarts: {again}: {fleet.log('member')}"
    )


def test_files_left_behind_are_old_after_forget_store_and_adopt_store(fleet, trigger):
    """Trigger: `forget-store` is run between the stop and `adopt-store`."""
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, step=2 * PRICE))  # This leaves 250 of credit.
    fleet.kill("gate", **TERM)
    if trigger:
        fleet.do("forget-store --key shop.key")
    shutil.copytree(fleet.folder / "gate-data", fleet.folder / "moved-data")
    with other_machine(fleet):
        fleet.do(f"adopt-store --key shop.key --receipts {fleet.store('moved')}")
        moved = fleet.gate("moved", 8403)
    fleet.sell(moved, fleet.payment(moved, step=1))  # This spends it.
    if starts(fleet, "gate"):
        raise AssertionError(
            f"the old files start; the spent credit gets {fleet.buy(gate, fleet.payment(gate, step=1))[0]}"
        )


def test_adopt_store_does_not_vouch_for_a_backup(fleet, trigger):
    """Trigger: the new machine gets a backup. Else the folder."""
    fleet.launch()
    fleet.sell(fleet.gate())
    fleet.kill("gate", **TERM)
    if trigger:
        back_up(fleet, "gate")
        restore(fleet, "gate")
    with other_machine(fleet):
        said = fleet.run(f"adopt-store --key shop.key --receipts {fleet.store()}")
        assert said.code != 0 or starts(fleet, "gate"), f"{said}; {fleet.log('gate')}"


def test_a_former_holder_can_move_and_join(fleet, trigger):
    """Trigger: the former holder is adopted after its member has taken over. Else before."""
    fleet.launch()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(member)
    fleet.sell(holder, fleet.payment(holder, step=2 * PRICE))  # This leaves 250 of credit.
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    take_over = lambda: fleet.gate("member", 8403, f'count_listen = "{fleet.host}:8404"')  # noqa: E731
    if trigger:
        take_over()
    with other_machine(fleet):
        said = fleet.run(f"adopt-store --key shop.key --receipts {fleet.store('holder')}")
    if not trigger:
        take_over()
    fleet.write_gate_config("holder", 8402, f'count_address = "{fleet.host}:8404"')
    with other_machine(fleet):
        assert starts(fleet, "holder"), f"adopt-store: {said}; the gateway: {fleet.log('holder')}"
    time.sleep(3)
    fleet.sell(holder, fleet.payment(holder, step=1))


def test_a_former_holders_backup_as_a_member_is_not_counted_twice(fleet, trigger):
    """Trigger: the member is restored from a backup that was made while it sold alone. Else from a later one."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    fleet.sell(fleet.gate("member", 8403))
    if trigger:
        back_up(fleet, "member")
    fleet.kill("member", **TERM)
    fleet.do("forget-store --key shop.key")
    holder, member = start_holder(), start_member()
    time.sleep(5)
    fleet.kill("member", **TERM)
    if not trigger:
        back_up(fleet, "member")
    restore(fleet, "member")
    start_member()
    fleet.sell(member), fleet.sell(holder)
    fleet.claim()
    lose_an_answer_and_freeze(fleet, proxy, holder)
    require(fleet.balance("payee") == 4 * PRICE, "the lost step is in no root")
    until("the decision", lambda: fleet.metrics("holder")["till_undecided"] == 0, 120)
    got = fleet.received("holder")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} at the holder, and has work or credit for {got}"


def test_the_holder_vouches_for_a_killed_member_whose_store_was_adopted(fleet, trigger):
    """Trigger: the killed member, which has an allowance and a lost answer, moves. Else it is restarted."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.kill(*VALIDATORS)  # With no root, the member keeps an allowance.
    fleet.sell(member), fleet.sell(member)
    payment = fleet.payment(member)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{member}/work", payment, timeout=1)
    fleet.kill("member")
    proxy.mutes_after = None
    fleet.start(*VALIDATORS)
    with other_machine(fleet) if trigger else nullcontext():
        fleet.do(f"adopt-store --key shop.key --receipts {fleet.store('member')}")
        start_member()
    until("the credit", lambda: fleet.is_ready("member") and fleet.metrics("member")["till_undecided"] == 0)
    fleet.claim()
    fleet.freeze()
    fleet.kill("member", **TERM)
    said = fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store('holder')}")
    require(fleet.balance("payee") >= 3 * PRICE)
    assert said.code == 0, said
