"""A machine tells an old disk from a sound one, also after its replica has been rebuilt from an empty folder."""

import re
import shutil
import signal

from disks import records_of
from fleet import VALIDATORS, until, within
from layout import role_of

HUB = [f"hub0-{index}" for index in range(3)]


def data(fleet, node):
    return fleet.folder / "out" / node / "data"


def restart(fleet, node, meanwhile=lambda: None):
    fleet.kill(node, how=signal.SIGTERM)
    meanwhile()
    fleet.start(node)
    until(node, lambda: all(map(fleet.is_ready, HUB)))


def replace_disk(fleet, node):
    shutil.move(data(fleet, node), fleet.folder / f"{node}-old")
    data(fleet, node).mkdir()


def launch(fleet):
    """A hub that has been running for a while has several log files. Here each restart adds one."""
    fleet.launch(replicas=3)
    for node in HUB * 3:
        restart(fleet, node)
    fleet.accept(10)
    fleet.claim()


def test_disks_that_were_replaced_are_known_to_be_old(fleet, trigger):
    """Trigger: each replica in turn gets a new, empty disk. Else the new disk is a copy. Then the old ones return."""
    launch(fleet)
    fleet.kill(*VALIDATORS)  # So that all of the rest falls within one epoch.

    def swap(node):
        replace_disk(fleet, node)
        if not trigger:
            shutil.copytree(fleet.folder / f"{node}-old", data(fleet, node), dirs_exist_ok=True)

    for node in HUB:
        restart(fleet, node, lambda node=node: swap(node))
    voucher = fleet.voucher(90)
    fleet.do(f"accept {voucher} {fleet.request()} --key shop.key")
    fleet.kill(*HUB)
    for node in HUB:
        shutil.rmtree(data(fleet, node))
        shutil.move(fleet.folder / f"{node}-old", data(fleet, node))
    fleet.start(*HUB)
    serves = within(20, lambda: any(map(fleet.is_ready, HUB)))
    assert not serves, f"the hub serves, and says that {fleet.spent()} of the receipted 100 are spent"


def records(fleet, node):
    """What the machine keeps about a replica outside its folder."""
    # Until its first start, a folder is known by the place where it was drafted.
    folders = data(fleet, node), fleet.folder / "out/unfinished/draft" / node / "data"
    return [file for place in ("/dev/shm", "/var/tmp") for it in folders for file in records_of(it, place)]


def adopt(fleet, node):
    command = f"{role_of(node)} member adopt --node out/{node}/node.toml"
    option = until("the start's number", lambda: re.search(r"--start \d+", fleet.run(command).err))
    fleet.do(f"{command} {option[0]}")


def awaits_operator(fleet, nodes):
    return all("waits for its operator" in fleet.look(node, "/readyz")[1] for node in nodes)


def move_away_and_back(fleet, change_disk):
    """Each replica in turn moves to a second machine. Then all move back at once, with their disks.

    Backups from the second machines would look the same, so they serve at the operator's word, with nothing lost.
    """
    first_machines = {}

    def move(node):
        for file in records(fleet, node):
            first_machines[file] = file.read_bytes()
            file.unlink()
        change_disk(node)

    for node in HUB:
        restart(fleet, node, lambda node=node: move(node))
    fleet.accept(90)
    fleet.kill(*HUB, how=signal.SIGTERM)
    for file, content in first_machines.items():
        file.write_bytes(content)
    fleet.start(*HUB)
    assert within(30, lambda: awaits_operator(fleet, HUB))
    assert not [node for node in HUB if (data(fleet, node) / "lost-data").exists()]
    for node in HUB[:2]:
        adopt(fleet, node)
    assert within(30, lambda: all(map(fleet.is_ready, HUB))), fleet.log(HUB[0]).splitlines()[-1]
    assert int(fleet.spent()) == 100


def test_sound_disks_are_not_taken_for_old_on_machines_that_ran_their_replicas_before(fleet, trigger):
    """Trigger: each replica is rebuilt on the second machine. Else its disk goes along."""
    launch(fleet)
    move_away_and_back(fleet, lambda node: trigger and replace_disk(fleet, node))


def test_disks_that_caught_up_elsewhere_are_not_taken_for_old(fleet, trigger):
    """Trigger: each replica moves to the second machine with an earlier copy of its disk. Else its disk goes along."""
    fleet.launch(replicas=3)
    for node in HUB:
        restart(fleet, node, lambda node=node: shutil.copytree(data(fleet, node), fleet.folder / f"{node}-copy"))
    for node in HUB * 3:
        restart(fleet, node)
    fleet.accept(10)

    def rewind(node):
        shutil.rmtree(data(fleet, node))
        shutil.move(fleet.folder / f"{node}-copy", data(fleet, node))

    move_away_and_back(fleet, lambda node: trigger and rewind(node))
