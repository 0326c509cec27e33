"""`declare-lost` lets a hub go on after a power cut, but never from a disk that may be old."""

import shutil

from disks import records_of
from fleet import Fleet, until
from program import Said
from test_replaced_disks import HUB, data, records, restart


def cut_power(fleet: Fleet) -> None:
    fleet.kill(*HUB)
    for node in HUB:
        for record in records_of(data(fleet, node), "/dev/shm"):
            record.unlink()


def declare_lost(fleet: Fleet, member: int, through: str) -> Said:
    return fleet.run(f"hub member declare-lost {member} --node out/{through}/node.toml")


def launch(fleet: Fleet) -> None:
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    until("each machine's note", lambda: all(it.stat().st_size for node in HUB for it in records(fleet, node)))
    fleet.accept(10)


def test_two_of_three_go_on_with_every_receipt_once_the_third_is_declared_lost(fleet: Fleet) -> None:
    launch(fleet)
    cut_power(fleet)
    fleet.start(*HUB[:2])
    # A declaration holds only for the replicas that are waiting already.
    until("the hub to serve", lambda: (declare_lost(fleet, 2, HUB[0]), all(map(fleet.is_ready, HUB[:2])))[1])
    fleet.accept(90)
    assert int(fleet.spent()) == 100


def test_the_only_member_with_a_receipt_is_not_declared_lost_beside_an_old_disk_on_a_new_machine(fleet: Fleet) -> None:
    moved, current, behind = HUB
    launch(fleet)
    restart(fleet, moved, lambda: shutil.copytree(data(fleet, moved), fleet.folder / "copy"))
    fleet.kill(behind)
    fleet.accept(90)
    for record in records_of(data(fleet, moved), "/var/tmp"):
        record.unlink()
    cut_power(fleet)
    shutil.rmtree(data(fleet, moved))
    shutil.move(fleet.folder / "copy", data(fleet, moved))

    fleet.start(behind)
    # Its first start there must leave no note that vouches for it at the second.
    for _ in range(2):
        fleet.start(moved)
        for node in moved, behind:
            until("a refusal", lambda node=node: "could be gone" in str(declare_lost(fleet, 1, node)))
        assert not any(map(fleet.is_ready, HUB))
        fleet.kill(moved)
    fleet.start(moved, current)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    assert int(fleet.spent()) == 100
