"""Copies of a store neither hide a receipt nor spend anything twice."""

import os
import shutil
import signal
import threading
import time
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

import pytest

from disks import slow_syncs
from file_systems import records_in
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, require, until
from test_backups import on_credit, starts
from test_stores import back_up, lose_an_answer_and_freeze, restore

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
    fleet.sell(moved, on_credit(fleet, moved))  # This spends it.
    if starts(fleet, "gate"):
        raise AssertionError(f"the old files start; the spent credit gets {fleet.buy(gate, on_credit(fleet, gate))[0]}")


def test_files_left_behind_are_old_although_the_machine_knew_the_adopted_copy(fleet):
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, step=2 * PRICE))
    fleet.kill("gate", **TERM)
    shutil.copytree(fleet.folder / "gate-data", fleet.folder / "moved-data")
    fleet.do(f"adopt-store --key shop.key --receipts {fleet.store('moved')}")
    assert not starts(fleet, "gate") and "old copy" in fleet.log("gate"), fleet.log("gate")
    moved = fleet.gate("moved", 8403)
    assert [fleet.buy(moved, on_credit(fleet, moved))[0] for _ in range(2)] == [200, 402]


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


@pytest.mark.parametrize("when", ["after the kill", "before the kill"])
def test_a_backup_that_is_tried_is_refused_and_leaves_its_stores_unsent_answers_alone(fleet, trigger, when):
    """Trigger: a gateway is started on a backup, on the machine of the store that it was made from."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate = fleet.gate(env=environment)
    fleet.sell(gate)
    back_up(fleet, "gate")

    def try_the_backup():
        folder = fleet.folder / "drill-data" / fleet.store().parent.name
        folder.mkdir(parents=True)
        shutil.copy(fleet.folder / "copy.receipts", folder / "provider.receipts")
        fleet.write_gate_config("drill", 8405)
        assert not starts(fleet, "drill") and "forget-store" in fleet.log("drill"), fleet.log("drill")

    if trigger and when == "before the kill":
        try_the_backup()
    worked, answers = threading.Event(), []
    fleet.api.on_work = lambda: (delay_ms.write_text("3000"), worked.set())

    def buy(payment):
        with suppress(Exception):
            answers.append(fleet.buy(gate, payment))

    threading.Thread(target=buy, args=[fleet.payment(gate)], daemon=True).start()
    require(worked.wait(30))
    time.sleep(1)
    fleet.kill("gate")
    fleet.api.on_work = lambda: None
    delay_ms.unlink()
    require(not answers, answers)
    if trigger and when == "after the kill":
        try_the_backup()
    fleet.gate()
    until("the gateway", lambda: fleet.is_ready("gate"))
    sales = fleet.json(f"sales --key shop.key --receipts {fleet.store()}")
    status = fleet.buy(gate, on_credit(fleet, gate))[0]
    assert status == 200, f"the call that had no answer is not credit: {status}; {sales}"


def test_a_replaced_store_can_move_and_be_named_again(fleet, trigger):
    """Trigger: the store is adopted after another has taken its place. Else before."""
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, step=2 * PRICE))  # This leaves 250 of credit.
    fleet.kill("gate", **TERM)
    fleet.do("forget-store --key shop.key")
    if trigger:
        fleet.sell(fleet.gate("next", 8403))
    with other_machine(fleet):
        said = fleet.run(f"adopt-store --key shop.key --receipts {fleet.store()}")
    if not trigger:
        fleet.sell(fleet.gate("next", 8403))
    fleet.kill("next", **TERM)
    fleet.do("forget-store --key shop.key")
    with other_machine(fleet):
        assert starts(fleet, "gate"), f"adopt-store: {said}; the gateway: {fleet.log('gate')}"
    assert [fleet.buy(gate, on_credit(fleet, gate))[0] for _ in range(2)] == [200, 402]


def test_a_restored_backup_does_not_cost_a_later_lost_answer_its_credit(fleet, trigger):
    """Trigger: the gateway goes on from a backup that lacks its last sale. Else from its own files."""
    fleet.launch(SHORT_WINDOW)
    proxy, gate = fleet.proxy_hub(), fleet.gate()
    fleet.sell(gate)
    back_up(fleet, "gate")
    fleet.sell(gate)
    fleet.kill("gate", **TERM)
    if trigger:
        restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.sell(fleet.gate())
    fleet.claim()
    before = fleet.received()
    lose_an_answer_and_freeze(fleet, proxy, gate)
    require(fleet.balance("payee") == 4 * PRICE, "the lost step is in no root")
    until("the decision", lambda: fleet.metrics("gate")["till_undecided"] == 0, 120)
    last_credit = PRICE * trigger
    assert (fleet.received() - before, fleet.metrics("gate")["till_owed"]) == (PRICE, PRICE + last_credit)


def test_a_killed_gateways_store_keeps_its_lost_answer_when_it_is_adopted(fleet, trigger):
    """Trigger: the store, which has receipts in no root and a lost answer, moves. Else it is restarted."""
    fleet.launch()
    proxy, gate = fleet.proxy_hub(), fleet.gate()
    fleet.sell(gate)
    fleet.kill(*VALIDATORS)
    fleet.sell(gate), fleet.sell(gate)
    payment = fleet.payment(gate)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.kill("gate")
    proxy.mutes_after = None
    fleet.start(*VALIDATORS)
    with other_machine(fleet) if trigger else nullcontext():
        fleet.do(f"adopt-store --key shop.key --receipts {fleet.store()}")
        fleet.gate()
    until("the credit", lambda: fleet.is_ready("gate") and fleet.metrics("gate")["till_undecided"] == 0)
    fleet.claim()
    fleet.freeze()
    fleet.kill("gate", **TERM)
    with other_machine(fleet) if trigger else nullcontext():
        said = fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    require(fleet.balance("payee") >= 3 * PRICE)
    assert said.code == 0, said


def test_an_adopted_store_sells_nothing_if_it_cannot_record_that_earlier_copies_are_old(fleet):
    fleet.launch()
    gate = fleet.gate()
    fleet.kill("gate", **TERM)
    with other_machine(fleet):
        fleet.do(f"adopt-store --key shop.key --receipts {fleet.store()}")
        for file, folder in records_in(Path("/var/tmp")):
            if file.name.endswith("-in-use") and folder.is_relative_to(fleet.folder.resolve()):
                # A pipe can be opened, and takes no write at an offset.
                file.unlink(), os.mkfifo(file, 0o600)
        fleet.gate()
    with suppress(OSError):
        assert fleet.buy(gate)[0] != 200
    until("the reason", lambda: "was not saved" in fleet.log("gate"))
