"""Validators keep each group's anchor, and a start asks for it before Raft stores anything."""

import shutil
import signal
import struct
import time
import tomllib

import pytest

from fleet import VALIDATORS, until, within
from test_corroboration import LEDGER, reboot, serves
from test_new_machines import change_machine
from test_newest_disks import keep_machine
from test_replaced_disks import HUB, adopt, awaits_operator, data
from test_restored_machines import LONG_EPOCH_MS, ONE, anchors, knows_its_keepers, lose_memory, snapshot


def launch(fleet, replicas):
    fleet.launch(replicas=replicas, epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    groups = [*LEDGER, *HUB[:replicas]]
    until("the groups", lambda: all(fleet.is_ready(node) and knows_its_keepers(fleet, node) for node in groups))
    return groups


# known limit: journal/bugs/replicas/hub-restored-with-its-machines.md
@pytest.mark.parametrize("nodes", [ONE, HUB], ids=["one", "three"])
def test_a_snapshot_that_lacks_a_receipt_of_two_seconds_ago_does_not_start(fleet, nodes):
    """The hub is not restarted for the snapshot, no root follows it, and one validator is down."""
    launch(fleet, len(nodes))
    fleet.kill(VALIDATORS[0])
    fleet.kill(*nodes, how=signal.SIGSTOP)
    restores = [keep_machine(fleet, node) for node in nodes]
    fleet.kill(*nodes, how=signal.SIGCONT)
    fleet.accept(90)
    time.sleep(2)
    fleet.kill(*nodes, *LEDGER)
    for restore in restores:
        restore()
    logged = [len(fleet.log(node)) for node in nodes]
    fleet.start(*nodes, VALIDATORS[0])
    assert not serves(fleet, nodes)
    assert not any("leader=Some" in fleet.log(node)[at:] for node, at in zip(nodes, logged, strict=True))


# known limit: journal/bugs/replicas/hub-restored-with-its-machines.md
@pytest.mark.parametrize("keeper", ["validators", "a hub"])
def test_a_snapshot_of_the_ledger_that_lacks_a_block_of_a_few_seconds_ago_does_not_start(fleet, keeper):
    """The other kind of keeper is down meanwhile. All restart before the restored ledger does."""
    launch(fleet, 1)
    fleet.kill(*(ONE if keeper == "validators" else VALIDATORS))
    fleet.kill(*LEDGER, how=signal.SIGSTOP)
    restore = keep_machine(fleet, *LEDGER)
    fleet.kill(*LEDGER, how=signal.SIGCONT)
    fleet.do(f"transfer 90000 --to {fleet.keys['payee']} --key other.key")
    time.sleep(2)
    restore()
    fleet.kill(*ONE, *VALIDATORS)
    fleet.start(*ONE, *VALIDATORS)
    until("the hub", lambda: fleet.is_ready(*ONE))
    fleet.start(*LEDGER)
    assert not serves(fleet, LEDGER)


def cut_power(fleet, groups, meanwhile=lambda: None):
    fleet.kill(*groups, *VALIDATORS)
    lose_memory(fleet, groups)
    meanwhile()
    fleet.start(*groups, *VALIDATORS)


def test_a_whole_fleet_needs_no_operator_after_power_cuts(fleet):
    groups = launch(fleet, 3)
    for _ in range(3):
        cut_power(fleet, groups)
        assert within(30, lambda: all(map(fleet.is_ready, groups)))
        fleet.accept(30)
    assert int(fleet.spent()) == 100


@pytest.mark.parametrize("lie", ["a later entry", "the other group's anchor"])
def test_no_anchor_can_be_invented(fleet, lie):
    """All four validators show it, to the hub and to the ledger."""
    groups = launch(fleet, 1)

    def tell():
        held = anchors(fleet)
        assert len(held) == 8
        for file, content in held.items():
            (other,) = (it for it in held if it.parent == file.parent and it != file)
            file.write_bytes(content[:21] + struct.pack("<Q", 10**12) + content[29:] if "later" in lie else held[other])

    until("all anchors", lambda: len(anchors(fleet)) == 8)
    cut_power(fleet, groups, tell)
    assert within(30, lambda: all(map(fleet.is_ready, groups)))


def test_an_anchor_that_an_operator_has_overridden_stays_void(fleet):
    launch(fleet, 1)
    restore = snapshot(fleet, ONE)
    time.sleep(2)
    fleet.kill(VALIDATORS[0])
    restore()
    fleet.start(*ONE)
    assert not serves(fleet, ONE)
    before = anchors(fleet)
    adopt(fleet, *ONE)
    ledgers_key = tomllib.loads((fleet.folder / fleet.network).read_text())["key"]
    hubs = [it for it in before if not it.name.endswith(ledgers_key)]
    until("the new anchors", lambda: sum(it.read_bytes() != before[it] for it in hubs) == 3)
    fleet.kill(VALIDATORS[1], *ONE)
    fleet.start(VALIDATORS[0])
    reboot(fleet, ONE)
    assert within(30, lambda: fleet.is_ready(*ONE))


def test_a_running_hub_stops_at_an_anchor_that_it_lacks(fleet):
    launch(fleet, 3)
    restore = snapshot(fleet, HUB)
    fleet.kill(*VALIDATORS)
    restore()
    fleet.start(*HUB)
    for node in HUB[:2]:
        adopt(fleet, node)
    until("the restored hub", lambda: all(map(fleet.is_ready, HUB)))
    fleet.start(*VALIDATORS)
    assert within(30, lambda: awaits_operator(fleet, HUB))


def test_a_replica_whose_peers_were_refused_first_takes_the_operators_word_too(fleet):
    launch(fleet, 3)
    restore = snapshot(fleet, HUB)
    time.sleep(2)
    restore()
    fleet.start(*HUB)
    assert not serves(fleet, HUB)
    reboot(fleet, HUB[:1])
    assert not serves(fleet, HUB)
    adopt(fleet, HUB[0])
    assert within(30, lambda: all(map(fleet.is_ready, HUB)))


def test_a_hub_that_was_frozen_while_it_was_down_starts_without_its_validators(fleet):
    launch(fleet, 1)
    fleet.kill(*ONE, *VALIDATORS)
    fleet.freeze()
    fleet.start(*ONE)
    assert within(30, lambda: "phase=Serving frozen=true" in fleet.log(*ONE))


def test_a_running_replica_does_not_vouch_for_two_peers_in_new_containers(fleet):
    """Neither it nor a validator has seen the receipt that their folders lack."""
    launch(fleet, 3)
    *peers, third = HUB
    fleet.kill(third, how=signal.SIGSTOP)
    fleet.accept(5)
    fleet.kill(*VALIDATORS)
    fleet.kill(*peers, how=signal.SIGSTOP)
    for node in peers:
        shutil.copytree(data(fleet, node), fleet.folder / f"{node}-backup")
    fleet.kill(*peers, how=signal.SIGCONT)
    fleet.accept(90)
    fleet.kill(*peers)
    for node in peers:
        change_machine(fleet, node, "backup")
    fleet.kill(third, how=signal.SIGCONT)
    fleet.start(*peers, *VALIDATORS)
    assert not serves(fleet, peers)
