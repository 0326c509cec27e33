"""A group that may be old must ask, remember the answer, and leave no trace meanwhile."""

import re
import shutil
import signal

import pytest

from disks import records_of
from fleet import VALIDATORS, until, within
from test_corroboration import LEDGER, reboot, restart, serves, waits_for_validators
from test_newest_disks import has_exited, keep_machine, transfer
from test_replaced_disks import HUB, adopt, awaits_operator, data
from test_restored_machines import LONG_EPOCH_MS, ONE, is_comparing, knows_its_keepers, snapshot


def move_and_leave_the_machine_on(fleet, node):
    """Returns a function that goes back to the stopped node's first machine, and to the folder that stayed there."""
    folder = data(fleet, node)
    records = {it: it.read_bytes() for place in ("/dev/shm", "/var/tmp") for it in records_of(folder, place)}
    stayed = shutil.copytree(folder, fleet.folder / f"{node}-stayed")
    for record in records:
        record.write_bytes(b"")

    def go_back():
        shutil.rmtree(folder)
        stayed.rename(folder)
        for record, content in records.items():
            record.write_bytes(content)

    return go_back


@pytest.mark.parametrize("nodes", [LEDGER, ONE, HUB], ids=["ledger", "hub of one", "hub of three"])
def test_folders_that_a_move_left_on_running_machines_do_not_serve(fleet, nodes):
    fleet.launch(replicas=len(nodes))
    until("the group", lambda: all(map(fleet.is_ready, nodes)))
    fleet.kill(*nodes)
    ways_back = [move_and_leave_the_machine_on(fleet, node) for node in nodes]
    fleet.start(*nodes)
    for node in nodes[: len(nodes) // 2 + 1]:
        adopt(fleet, node)
    until("the moved group", lambda: all(map(fleet.is_ready, nodes)))
    fleet.accept(90)
    fleet.claim()
    transfer(fleet)
    fleet.kill(*{*nodes, *LEDGER})
    for go_back in ways_back:
        go_back()
    fleet.start(*nodes)
    assert not serves(fleet, nodes)


@pytest.mark.parametrize("nodes", [ONE, HUB], ids=["one", "three"])
def test_a_hub_that_is_only_restarted_serves_once_a_quorum_of_validators_answers(fleet, nodes):
    fleet.launch(replicas=len(nodes), epoch_ms=LONG_EPOCH_MS)
    until("the hub", lambda: all(fleet.is_ready(node) and knows_its_keepers(fleet, node) for node in nodes))
    fleet.kill(*LEDGER, *VALIDATORS, how=signal.SIGSTOP)
    restart(fleet, *nodes)
    assert waits_for_validators(fleet, nodes)
    fleet.kill(*VALIDATORS[:3], how=signal.SIGCONT)
    assert within(30, lambda: all(map(fleet.is_ready, nodes)))


def restore_from_before_a_move(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    fleet.kill(*LEDGER, *ONE)
    for record in records_of(data(fleet, *ONE), "/var/tmp"):
        record.write_bytes(b"")
    fleet.start(*ONE)
    until("the moved hub", lambda: fleet.is_ready(*ONE))
    restore()
    fleet.start(*ONE)
    until("the validators' objection", lambda: awaits_operator(fleet, ONE))


def test_a_hub_that_was_found_old_does_not_serve_at_the_ledgers_word_after_a_restart(fleet):
    restore_from_before_a_move(fleet)
    fleet.start(*LEDGER)
    until("the ledger", lambda: fleet.is_ready(*LEDGER))
    fleet.kill(*ONE, *VALIDATORS)
    fleet.start(*ONE)
    assert waits_for_validators(fleet, ONE)


def test_a_hub_that_was_found_old_takes_no_rule(fleet):
    restore_from_before_a_move(fleet)
    fleet.start(*LEDGER)
    until("the ledger", lambda: fleet.is_ready(*LEDGER))
    assert fleet.run(f"hub refuse --payer 0 {fleet.as_owner()}").code != 0


def test_a_hub_that_may_be_old_seals_no_epoch(fleet):
    """Its root could take signatures that the real hub's root needs."""
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    snapshot(fleet, ONE)()
    fleet.kill(*LEDGER, *VALIDATORS)
    config = fleet.folder / "out/hub0-0/node.toml"
    config.write_text(re.sub(r"epoch_ms = \d+", "epoch_ms = 500", config.read_text()))
    fleet.start(*ONE)
    until("its complaint", lambda: is_comparing(fleet, ONE))
    assert [epoch for name, epoch in fleet.metrics(*ONE).items() if 'stage="open"' in name] in ([1], [2])


def leads(fleet, node):
    return re.findall(r"leader=(\S+)", fleet.log(node))[-1:] == [f"Some({HUB.index(node)})"]


def return_an_old_replica_to_the_newest_two(fleet):
    fleet.launch(replicas=3)
    restore = snapshot(fleet, HUB)
    fleet.accept(90)
    fleet.claim()
    fleet.kill(*HUB, *LEDGER)
    newest = {node: keep_machine(fleet, node) for node in HUB}
    restore(unnoticed=True)
    for _ in range(4):  # Each election makes the old log seem later.
        restart(fleet, *HUB)
        until("the restored hub", lambda: all(map(fleet.is_ready, HUB)))
    old = until("a leader", lambda: next((node for node in HUB if leads(fleet, node)), None))
    two = [node for node in HUB if node != old]
    fleet.kill(*HUB)
    for node in two:
        newest[node]()
    fleet.start(*LEDGER, *two)
    declare = f"hub member declare-lost {HUB.index(old)} --node out/{two[0]}/node.toml"
    until("the declaration", lambda: fleet.run(declare).code == 0 and awaits_operator(fleet, two))
    adopt(fleet, two[0])
    until("the newest disks", lambda: all(map(fleet.is_ready, two)))
    fleet.accept(10)
    (fleet.folder / f"{old}.log").write_text("")
    fleet.start(old)
    until("its decision", lambda: re.search("hold different histories|leader=Some", fleet.log(old)))
    return old, two


def test_a_replica_of_a_restored_group_does_not_lead_the_newest_disks(fleet):
    old, _ = return_an_old_replica_to_the_newest_two(fleet)
    assert "leader=Some" not in fleet.log(old)
    assert int(fleet.spent()) == 100


def give_an_empty_folder(fleet, node):
    fleet.kill(node)
    data(fleet, node).rename(fleet.folder / "set-aside")
    fleet.start(node)


def test_a_sound_replica_reboots_beside_one_of_another_history(fleet, trigger):
    """Trigger: the old replica keeps its folder."""
    old, two = return_an_old_replica_to_the_newest_two(fleet)
    if not trigger:
        give_an_empty_folder(fleet, old)
        until("its repair", lambda: fleet.is_ready(old))
    for node in two:
        reboot(fleet, [node])
        assert within(60, lambda: all(map(fleet.is_ready, two)))
    assert int(fleet.spent()) == 100
    assert not trigger or "leader=Some" not in fleet.log(old)


def test_that_replica_serves_once_the_other_has_an_empty_folder(fleet):
    old, two = return_an_old_replica_to_the_newest_two(fleet)
    reboot(fleet, two[:1])
    serves(fleet, two[:1])
    give_an_empty_folder(fleet, old)
    assert within(60, lambda: all(map(fleet.is_ready, HUB)))
    assert int(fleet.spent()) == 100


def test_a_restored_machine_that_has_only_asked_takes_the_newest_folder(fleet, trigger):
    """Trigger: the restored hub runs before that folder is put back."""
    fleet.launch()
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    fleet.kill(*ONE, *LEDGER, *VALIDATORS)
    newest = shutil.copytree(data(fleet, *ONE), fleet.folder / "newest")
    restore()
    if trigger:
        fleet.start(*ONE)
        until("its complaint", lambda: is_comparing(fleet, ONE))
        fleet.kill(*ONE)
    shutil.rmtree(data(fleet, *ONE))
    newest.rename(data(fleet, *ONE))
    fleet.start(*ONE, *LEDGER, *VALIDATORS)
    until("a decision", lambda: has_exited(fleet, *ONE) or fleet.is_ready(*ONE))
    assert "this disk is older" not in fleet.log(*ONE)
