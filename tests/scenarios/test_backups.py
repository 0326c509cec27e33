"""An old copy of a store is refused, and a sound store is not."""

import shutil
import signal

from callers import signer_for
from disks import Disk, records_of
from fleet import PRICE, until


def on_credit(fleet, gate):
    """An order that pays nothing."""
    return signer_for(fleet, gate).header(0)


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
    fleet.sell(gate, on_credit(fleet, gate))  # This spends it.
    fleet.kill("gate", how=signal.SIGTERM if trigger else signal.SIGKILL)
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    if starts(fleet, "gate"):
        again = fleet.buy(gate, on_credit(fleet, gate))[0]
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
