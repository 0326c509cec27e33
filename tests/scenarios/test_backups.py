"""An old copy of a store is refused, a sound store is not, and a member's backup keeps the cap."""

import shutil
import signal
import time

import pytest

from callers import signer_for
from disks import Disk, records_of
from fleet import PRICE, VALIDATORS, until
from test_stores import back_up, instances, restore


def starts(fleet, name):
    (fleet.folder / f"{name}.log").write_text("")
    process = fleet.spawn(name, f"gate {name}.toml")
    until("an outcome", lambda: process.poll() is not None or "listening on" in fleet.log(name))
    return process.poll() is None


def test_an_old_copy_is_refused_after_an_orderly_stop(fleet, trigger):
    """Trigger: the gateway is stopped with SIGTERM before its folder is replaced by an old copy. Else it is killed."""
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, step=2 * PRICE))  # This leaves the payer 250 of credit.
    fleet.kill("gate", how=signal.SIGTERM)
    data, copy = fleet.folder / "gate-data", fleet.folder / "copy"
    shutil.copytree(data, copy)
    fleet.gate()
    for _ in range(3):
        fleet.sell(gate, fleet.payment(gate))
    fleet.sell(gate, fleet.payment(gate, step=1))  # This spends it.
    fleet.kill("gate", how=signal.SIGTERM if trigger else signal.SIGKILL)
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    if starts(fleet, "gate"):
        again = fleet.buy(gate, fleet.payment(gate, step=1))[0]
        raise AssertionError(f"its books have {fleet.received()} of {fleet.spent()}; the spent credit got {again}")
    assert "old copy" in fleet.log("gate")


def witnesses(fleet, place):
    return records_of(fleet.store().parent, place)


def test_a_copy_from_just_before_a_power_cut_is_refused(fleet, trigger):
    """Trigger: the gateway's machine loses power just after a sale. Else it is restarted in order."""
    fleet.launch()
    with Disk(fleet, "gate") as disk:
        gate = fleet.gate()
        fleet.sell(gate)
        fleet.kill("gate", how=signal.SIGTERM)
        # The machine's own records must lose power too, so they move to the gateway's disk.
        for file in witnesses(fleet, "/var/tmp"):
            file.symlink_to(shutil.move(file, disk.path))
        data, copy, newest = fleet.store().parent, fleet.folder / "copy", fleet.folder / "newest"
        shutil.copytree(data, copy)
        disk.crash(loses_power=False)
        fleet.gate()
        fleet.sell(gate)
        disk.crash(loses_power=trigger)
        for file in witnesses(fleet, "/dev/shm"):
            file.unlink(missing_ok=True)
        shutil.move(data, newest)
        shutil.copytree(copy, data)
        assert not starts(fleet, "gate"), f"its books have {fleet.received()} of {fleet.spent()}"
        assert "it is an old copy" in fleet.log("gate")
        shutil.rmtree(data)
        shutil.move(newest, data)
        fleet.sell(fleet.gate())


@pytest.mark.parametrize("sells", [False, True])
def test_a_members_backup_replaces_the_member_only_once_it_sells(fleet, trigger, sells):
    """Trigger: a member's backup is started in another folder of the same machine, and is killed."""
    fleet.launch()
    start_holder, start_member = instances(fleet)
    start_holder()
    fleet.sell(start_member())
    fleet.claim()
    fleet.kill("member", how=signal.SIGTERM)
    back_up(fleet, "member")
    if trigger:
        folder = fleet.folder / "drill-data" / fleet.store("member").parent.name
        folder.mkdir(parents=True)
        shutil.copy(fleet.folder / "copy.receipts", folder / "provider.receipts")
        drill = fleet.gate("drill", 8405, f'count_address = "{fleet.host}:8404"')
        if sells:
            fleet.sell(drill)
        fleet.kill("drill")
    assert starts(fleet, "member") != (trigger and sells), fleet.log("member")
    assert ("old copy" in fleet.log("member")) == (trigger and sells)


def test_a_members_backup_does_not_spend_its_allowance_twice(fleet, trigger):
    """Trigger: a member that sold while the holder was away is started on its backup. Else on its own files."""
    fleet.launch()
    start_holder, start_member = instances(fleet, "cap = 5000")
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    time.sleep(4)

    def sell_out(gate):
        sold = 0
        while sold < 40 and fleet.buy(gate)[0] == 200:
            sold += 1
        return sold

    signer = signer_for(fleet, member)
    for total in range(2, 8):
        fleet.sell(member, signer.header(total * PRICE))
    time.sleep(1.5)
    back_up(fleet, "member")
    fleet.kill("holder")
    sold = [6, sell_out(member)]
    fleet.kill("member")
    if trigger:
        restore(fleet, "member")
    start_holder()
    start_member()
    time.sleep(3)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    time.sleep(3)
    more = 0
    while more < 40 and fleet.buy(member, fleet.payment(member, payer="other"))[0] == 200:
        more += 1
    assert (sum(sold) + more) * PRICE <= 5000, f"{sold} and then {more} sales of {PRICE} with no root, at a cap of 5000"
    fleet.start(*VALIDATORS)
    until("the member to sell again", lambda: fleet.buy(member, fleet.payment(member, payer="other"))[0] == 200)
